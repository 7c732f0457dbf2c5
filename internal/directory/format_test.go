package directory

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func readGoldenFile(t testing.TB, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	assertNoError(t, err)
	return strings.TrimSpace(string(content))
}

func TestRecordFormat(t *testing.T) {
	for name, expected := range map[string]wire.Record{
		"record.json":        {UID: 1<<64 - 1, Epoch: 3, Owner: 11, Buddies: []wire.MemberID{12, 13}, Proposer: 12, Attempt: 5},
		"failed-record.json": {UID: 9, Epoch: 4, Failure: wire.CodeProtectionLost},
	} {
		assertEqual(t, readGoldenFile(t, name), encodeRecord(expected, 7))
		actual, err := resolveRecord(readGoldenFile(t, name), 7)
		assertNoError(t, err)
		assertEqual(t, expected, actual)
	}
}

func TestMemberFormat(t *testing.T) {
	expected := &wire.Member{
		ID: 11, Kind: wire.KindNode, Name: "node-3", Rack: "rack-1", Address: "10.0.0.3:7000",
		AdminURL: "https://10.0.0.3:7001", Fingerprint: "fake/65536", Models: []string{"fake", "fake-random"},
		MinProtocol: 2, MaxProtocol: 3,
	}
	assertEqual(t, readGoldenFile(t, "member.json"), encodeMember(expected))
	actual, err := decodeMember([]byte(readGoldenFile(t, "member.json")))
	assertNoError(t, err)
	assertEqual(t, expected, actual)
}

func TestUnknownFormatIsRejected(t *testing.T) {
	for _, value := range []string{`{"format":2,"epoch":1,"id":1}`, `{"epoch":"x","id":"x","format":2}`, `{"epoch":1,"id":1}`} {
		_, _, recordErr := decodeRecord(value)
		_, memberErr := decodeMember([]byte(value))
		if !errors.Is(recordErr, ErrUnknownFormat) || !errors.Is(memberErr, ErrUnknownFormat) {
			t.Errorf("%s: errors %v and %v, expected %v", value, recordErr, memberErr, ErrUnknownFormat)
		}
	}
}

func FuzzDecodeValue(f *testing.F) {
	for _, name := range []string{"record.json", "failed-record.json", "member.json"} {
		f.Add(readGoldenFile(f, name))
	}
	f.Fuzz(func(t *testing.T, value string) {
		if record, clusterID, err := decodeRecord(value); err == nil {
			assertEqual(t, value != "", record.Exists())
			decoded, err := resolveRecord(encodeRecord(record, clusterID), clusterID)
			assertNoError(t, err)
			assertEqual(t, record, decoded)
		}
		if member, err := decodeMember([]byte(value)); err == nil {
			decoded, err := decodeMember([]byte(encodeMember(member)))
			assertNoError(t, err)
			assertEqual(t, member, decoded)
		}
	})
}
