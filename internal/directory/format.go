package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	recordPrefix = "/tandem/sessions/"
	memberPrefix = "/tandem/members/"
	guardPrefix  = "/tandem/guards/"
	usagePrefix  = "/tandem/usage/"
	unusedKey    = "/tandem/unused"

	// bucketCount divides the records into key ranges. For each page of a scan,
	// etcd counts all the remaining keys of the range while it blocks writes.
	bucketCount uint32 = 64

	// formatVersion changes only if an older reader would misread a value.
	// Readers ignore unknown fields.
	formatVersion = 1

	// restoredEpoch is the epoch reported for a record from before an etcd
	// restore. It exceeds every real epoch, so every member accepts the failure.
	restoredEpoch = 1 << 62
)

// ErrUnknownFormat reports a stored value of another format version.
var ErrUnknownFormat = errors.New("unknown format version")

type storedRecord struct {
	Format int `json:"format"`
	// ClusterID is the ID of the etcd cluster in which the session was created.
	ClusterID uint64          `json:"cluster"`
	UID       wire.UID        `json:"uid"`
	Epoch     uint64          `json:"epoch"`
	Owner     wire.MemberID   `json:"owner,omitempty"`
	Buddies   []wire.MemberID `json:"buddies,omitempty"`
	Proposer  wire.MemberID   `json:"proposer,omitempty"`
	Attempt   uint64          `json:"attempt,omitempty"`
	Failure   wire.Code       `json:"failure,omitempty"`
	Pointer   *wire.Pointer   `json:"pointer,omitempty"`
}

type storedMember struct {
	Format int `json:"format"`
	memberFields
}

// memberFields is convertible to and from wire.Member.
type memberFields struct {
	ID               wire.MemberID   `json:"id"`
	Kind             wire.MemberKind `json:"kind"`
	Name             string          `json:"name"`
	Rack             string          `json:"rack,omitempty"`
	Address          string          `json:"address"`
	AdminURL         string          `json:"admin_url,omitempty"`
	Fingerprint      string          `json:"fingerprint,omitempty"`
	Models           []string        `json:"models,omitempty"`
	EndlessModels    []string        `json:"endless_models,omitempty"`
	IsExact          bool            `json:"exact,omitempty"`
	RendersSuffix    bool            `json:"renders_suffix,omitempty"`
	SupportsRaw      bool            `json:"supports_raw,omitempty"`
	LimitedOptions   []string        `json:"limited_options,omitempty"`
	VisionModels     []string        `json:"vision_models,omitempty"`
	Features         engine.Features `json:"features,omitempty"`
	AppliesCacheSalt bool            `json:"cache_salt,omitempty"`
	MaxContextTokens int             `json:"max_context_tokens,omitempty"`
	MemoryBytes      int64           `json:"memory_bytes,omitempty"`
	BytesPerToken    int             `json:"bytes_per_token,omitempty"`
	MinProtocol      uint16          `json:"min_protocol"`
	MaxProtocol      uint16          `json:"max_protocol"`
	Store            string          `json:"store,omitempty"`
	IdleTimeout      time.Duration   `json:"idle_timeout_ns,omitempty"`
	Cell             wire.CellID     `json:"cell,omitempty"`
}

func formatRecordKey(sessionKey string) string {
	return formatBucketPrefix(crc32.ChecksumIEEE([]byte(sessionKey))%bucketCount) + sessionKey
}

func formatBucketPrefix(bucket uint32) string {
	return fmt.Sprintf("%s%02x/", recordPrefix, bucket)
}

func formatMemberKey(member *wire.Member) string {
	return memberPrefix + string(member.Kind) + "/" + member.Name
}

func formatGuardKey(registration wire.Registration) string {
	return fmt.Sprintf("%s%016x", guardPrefix, registration)
}

// encodeRecord returns the stored form of record, or "" if it does not exist.
func encodeRecord(record wire.Record, clusterID uint64) string {
	if !record.Exists() {
		return ""
	}
	if record.Pointer != nil {
		clusterID = 0 // A pointer has no epoch that a restore could outdate.
	}
	return encodeJSON(storedRecord{
		Format: formatVersion, ClusterID: clusterID,
		UID: record.UID, Epoch: record.Epoch, Owner: record.Owner, Buddies: record.Buddies,
		Proposer: record.Proposer, Attempt: record.Attempt, Failure: record.Failure, Pointer: record.Pointer,
	})
}

// decodeRecord is the inverse of encodeRecord.
func decodeRecord(value string) (record wire.Record, clusterID uint64, err error) {
	if value == "" {
		return wire.Record{}, 0, nil
	}
	var stored storedRecord
	if err := decodeJSON([]byte(value), &stored, &stored.Format); err != nil {
		return wire.Record{}, 0, fmt.Errorf("decode session record: %w", err)
	}
	if stored.Epoch == 0 {
		return wire.Record{}, 0, errors.New("decode session record: epoch is 0")
	}
	return wire.Record{
		UID: stored.UID, Epoch: stored.Epoch, Owner: stored.Owner, Buddies: stored.Buddies,
		Proposer: stored.Proposer, Attempt: stored.Attempt, Failure: stored.Failure, Pointer: stored.Pointer,
	}, stored.ClusterID, nil
}

// resolveRecord decodes a value that the etcd cluster currentClusterID
// returned. A record from another cluster came through a snapshot and may name
// an outdated epoch, so it reads as failed.
func resolveRecord(value string, currentClusterID uint64) (wire.Record, error) {
	record, clusterID, err := decodeRecord(value)
	if record.Exists() && record.Pointer == nil && clusterID != currentClusterID {
		return newLostRecord(record.UID), nil
	}
	return record, err
}

// newLostRecord returns the record of a session that a reset of the directory has ended.
func newLostRecord(uid wire.UID) wire.Record {
	return wire.Record{UID: uid, Epoch: restoredEpoch, Failure: wire.CodeSessionLost}
}

func encodeMember(member *wire.Member) string {
	return encodeJSON(storedMember{Format: formatVersion, memberFields: memberFields(*member)})
}

func decodeMember(value []byte) (*wire.Member, error) {
	var stored storedMember
	if err := decodeJSON(value, &stored, &stored.Format); err != nil {
		return nil, fmt.Errorf("decode member: %w", err)
	}
	if stored.ID == 0 {
		return nil, errors.New("decode member: id is 0")
	}
	return (*wire.Member)(&stored.memberFields), nil
}

func encodeJSON[Stored storedRecord | storedMember](stored Stored) string {
	value, err := json.Marshal(stored)
	if err != nil {
		panic(err) // both types hold only integers and strings
	}
	return string(value)
}

// decodeJSON decodes value into stored, whose format field is *format. A format
// mismatch is reported in preference to the type errors that it causes.
func decodeJSON(value []byte, stored any, format *int) error {
	err := json.Unmarshal(value, stored)
	if *format != formatVersion && (err == nil || *format != 0) {
		return fmt.Errorf("%w %d: this release reads version %d", ErrUnknownFormat, *format, formatVersion)
	}
	return err
}
