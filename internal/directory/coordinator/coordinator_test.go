package coordinator_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/caldera-inference/tandem/internal/directory/coordinator"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

// observationTime is long enough for several elections.
const observationTime = 1500 * time.Millisecond

func assertNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected one that contains %q", err, expected)
	}
}

func loadIdentity(t *testing.T, member *coordinatortest.Member) *certs.Identity {
	identity, err := certs.LoadIdentity(member.Config.TLSDirectory, slog.Default())
	assertNoError(t, err)
	return identity
}

func openClient(t *testing.T, member *coordinatortest.Member) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{member.Config.Listen}, TLS: loadIdentity(t, member).NewClientConfig(), Logger: zap.NewNop(),
	})
	assertNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// applyOperation retries operation on member, since an election can drop it.
func applyOperation(t *testing.T, member *coordinatortest.Member, operation clientv3.Op) (response clientv3.OpResponse) {
	t.Helper()
	client := openClient(t, member)
	var err error
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		response, err = client.Do(ctx, operation)
		if cancel(); err == nil {
			break
		}
	}
	assertNoError(t, err)
	return response
}

func putValue(t *testing.T, member *coordinatortest.Member, value string) {
	t.Helper()
	applyOperation(t, member, clientv3.OpPut("key", value))
}

func assertValue(t *testing.T, member *coordinatortest.Member, expected string) (memberID, clusterID uint64) {
	t.Helper()
	response := applyOperation(t, member, clientv3.OpGet("key")).Get()
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected {
		t.Fatalf("%s returned %v, expected the value %q", member.Config.Name, response.Kvs, expected)
	}
	return response.Header.MemberId, response.Header.ClusterId
}

func copyData(t *testing.T, member *coordinatortest.Member, destination string) {
	t.Helper()
	assertNoError(t, os.CopyFS(destination, os.DirFS(member.Config.DataDirectory)))
}

// overwriteData writes the files of source into member's existing ones. It does not run cp: a
// forked process holds the listeners of parallel tests until its exec, so they could not be reopened.
func overwriteData(t *testing.T, member *coordinatortest.Member, source string) {
	t.Helper()
	assertNoError(t, filepath.WalkDir(source, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		assertNoError(t, err)
		return os.WriteFile(filepath.Join(member.Config.DataDirectory, strings.TrimPrefix(path, source)), content, 0o600)
	}))
}

// The latest value is committed on two members. One of them loses it while the
// other is down, so a vote for the third member would erase it.
func TestMemberWithLostDataDoesNotVote(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, disk := range []string{"empty", "outdated", "overwritten", "without origin", "truncated log"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			replacementDirectory := t.TempDir()
			members := coordinatortest.NewCluster(t, 3)
			members.Start()
			complete, lagging, damaged := members[0], members[1], members[2]
			putValue(t, complete, "earlier")
			previousID, _ := assertValue(t, damaged, "earlier")
			if disk != "empty" {
				damaged.Stop()
				copyData(t, damaged, replacementDirectory)
				members[2:].Start()
			}
			lagging.Stop()
			putValue(t, complete, "latest")
			complete.Stop()
			damaged.Stop()

			switch disk {
			case "overwritten":
				overwriteData(t, damaged, replacementDirectory)
			case "without origin":
				damaged.Config.DataDirectory = t.TempDir()
				assertNoError(t, os.Rename(filepath.Join(replacementDirectory, "member"), filepath.Join(damaged.Config.DataDirectory, "member")))
			case "truncated log":
				truncateLog(t, damaged, "latest")
			default:
				damaged.Config.DataDirectory = replacementDirectory
			}
			damaged.Start()
			time.Sleep(observationTime / 5) // no peer responds at first
			lagging.Start()
			time.Sleep(observationTime)
			if damaged.IsReady() || lagging.IsReady() {
				t.Fatal("two members without the latest value formed a quorum")
			}

			complete.Start()
			damaged.WaitUntilReady()
			complete.Stop()
			if memberID, _ := assertValue(t, damaged, "latest"); memberID == previousID {
				t.Fatalf("the member kept its ID %x", memberID)
			}
		})
	}
}

func TestReplaceMemberAtNewAddressWithTLS(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	tlsDirectory := t.TempDir()
	assertNoError(t, certs.Issue(tlsDirectory, nil))
	members := coordinatortest.NewCluster(t, 3)
	for _, member := range members {
		member.Config.TLSDirectory = tlsDirectory
	}
	members.Start()
	putValue(t, members[0], "value")

	replacement := coordinatortest.NewCluster(t, 1)[0] // has the name of members[0]
	replacement.Config.TLSDirectory = tlsDirectory
	replacement.Config.InitialCluster = append(replacement.Config.InitialCluster, members[0].Config.InitialCluster[1:]...)
	replacement.Start()
	time.Sleep(observationTime)
	assertValue(t, members[0], "value")

	members[0].Stop()
	replacement.WaitUntilReady()
	members[1].Stop()
	assertValue(t, replacement, "value")
}

func TestTLSRequiresMemberCertificateAndReloads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	tlsDirectory := t.TempDir()
	assertNoError(t, certs.Issue(tlsDirectory, nil))
	members := coordinatortest.NewCluster(t, 1)
	member := members[0]
	member.Config.TLSDirectory = tlsDirectory
	members.Start()
	putValue(t, member, "value")

	anonymous := loadIdentity(t, member).NewClientConfig()
	anonymous.GetClientCertificate, anonymous.NextProtos = nil, []string{"h2"}
	connection, err := tls.Dial("tcp", member.Config.Listen, anonymous)
	assertNoError(t, err)
	defer connection.Close()
	if _, err := connection.Read(make([]byte, 1)); err == nil {
		t.Error("a client without a certificate was served")
	}

	assertNoError(t, os.RemoveAll(tlsDirectory))
	assertNoError(t, certs.Issue(tlsDirectory, nil))
	assertValue(t, member, "value")
}

func TestOnlyMemberRefusesCopiedData(t *testing.T) {
	t.Parallel()
	copyDirectory := t.TempDir()
	members := coordinatortest.NewCluster(t, 1)
	member := members[0]
	members.Start()
	putValue(t, member, "value")
	member.Stop()
	copyData(t, member, copyDirectory)
	member.Config.DataDirectory = copyDirectory

	copied, err := coordinator.New(member.Config)
	assertNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	assertErrorContains(t, copied.Run(ctx), "may be outdated")

	assertNoError(t, os.Remove(filepath.Join(copyDirectory, "origin")))
	members.Start()
	assertValue(t, member, "value")
}

func TestOnlyMemberRefusesBackupWithoutStamp(t *testing.T) {
	t.Parallel()
	backup := t.TempDir()
	members := coordinatortest.NewCluster(t, 1)
	member := members[0]
	members.Start()
	member.Stop()
	copyData(t, member, backup)
	originPath := filepath.Join(member.Config.DataDirectory, "origin")
	origin, err := os.Stat(originPath)
	assertNoError(t, err)
	assertNoError(t, os.Remove(filepath.Join(backup, "member", "stamp")))
	members.Start()
	putValue(t, member, "latest")
	member.Stop()
	overwriteData(t, member, backup)
	assertNoError(t, os.Chtimes(originPath, time.Time{}, origin.ModTime())) // as cp -a does

	copied, err := coordinator.New(member.Config)
	assertNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	assertErrorContains(t, copied.Run(ctx), "may be outdated")
}

func TestRestoreCreatesNewCluster(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	putValue(t, members[0], "saved")
	_, previousID := assertValue(t, members[0], "saved")
	path, invalidPath := filepath.Join(t.TempDir(), "snapshot"), filepath.Join(t.TempDir(), "invalid")
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), members.ListEndpoints(), nil, path))
	assertNoError(t, os.WriteFile(invalidPath, []byte(strings.Repeat("not a snapshot", 100)), 0o600))
	putValue(t, members[0], "later")

	for _, member := range members {
		member.Stop()
		assertErrorContains(t, coordinator.RestoreSnapshot(member.Config, path), "is not empty")
		assertNoError(t, os.RemoveAll(member.Config.DataDirectory))
		assertErrorContains(t, coordinator.RestoreSnapshot(member.Config, invalidPath), invalidPath)
		assertNoError(t, coordinator.RestoreSnapshot(member.Config, path))
	}
	members.Start()
	if _, clusterID := assertValue(t, members[1], "saved"); clusterID == previousID {
		t.Fatalf("the restored cluster kept its ID %x", clusterID)
	}
}

func TestRestoreByRootKeepsTheDirectoryOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can create files for another user")
	}
	const serviceUserID = 65532
	path := filepath.Join(t.TempDir(), "snapshot")
	assertNoError(t, coordinator.SaveSnapshot(t.Context(), coordinatortest.Start(t), nil, path))
	for _, subdirectory := range []string{"", "data"} {
		config := coordinatortest.NewCluster(t, 1)[0].Config
		assertNoError(t, os.Chown(config.DataDirectory, serviceUserID, serviceUserID))
		config.DataDirectory = filepath.Join(config.DataDirectory, subdirectory)
		assertNoError(t, coordinator.RestoreSnapshot(config, path))
		assertNoError(t, filepath.Walk(config.DataDirectory, func(path string, info os.FileInfo, err error) error {
			if err == nil && info.Sys().(*syscall.Stat_t).Uid != serviceUserID {
				t.Errorf("%s does not belong to user %d", path, serviceUserID)
			}
			return err
		}))
	}
}

func TestDefragmentShrinksEveryMemberAndClearsTheAlarm(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const valueSize = 1 << 20
	tlsDirectory := t.TempDir()
	assertNoError(t, certs.Issue(tlsDirectory, nil))
	members := coordinatortest.NewCluster(t, 3)
	for _, member := range members {
		member.Config.TLSDirectory = tlsDirectory
	}
	members.Start()
	putValue(t, members[0], strings.Repeat("x", valueSize))
	putValue(t, members[0], "kept")
	_, err := pb.NewMaintenanceClient(openClient(t, members[0]).ActiveConnection()).Alarm(t.Context(),
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
	assertNoError(t, err)

	shrunkCount := 0
	defragmentCluster := func() error {
		return coordinator.DefragmentCluster(t.Context(), members.ListEndpoints()[:1], loadIdentity(t, members[0]), func(_ string, sizeBytes int64) {
			if sizeBytes < valueSize {
				shrunkCount++
			}
		})
	}
	assertNoError(t, defragmentCluster())
	if shrunkCount != len(members) {
		t.Errorf("%d of %d databases are below %d bytes", shrunkCount, len(members), valueSize)
	}
	assertValue(t, members[1], "kept")
	putValue(t, members[1], "accepted")

	members[2].Stop()
	assertErrorContains(t, defragmentCluster(), "coordinator-2 does not respond")
}

// The first member starts with the token of the last, which restarts before the second starts.
func TestBootstrapSurvivesRestartOfTheLastMember(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	listener, err := net.Listen("tcp", members[1].Config.PeerListen)
	assertNoError(t, err)
	waitingMember := &httptest.Server{Listener: listener, Config: &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "[]") }),
	}}
	waitingMember.Start()
	members[2].Start()
	members[0].Start()
	time.Sleep(observationTime)
	members[2].Stop()
	waitingMember.Close()

	members[1:].Start()
	putValue(t, members[0], "value")
	assertValue(t, members[2], "value")
}

func TestInvalidConfig(t *testing.T) {
	t.Parallel()
	tlsDirectory := t.TempDir()
	assertNoError(t, certs.Issue(tlsDirectory, nil))
	for expected, modify := range map[string]func(*coordinator.Config){
		"--data-dir is required":               func(c *coordinator.Config) { c.DataDirectory = "" },
		`--name "a,b"`:                         func(c *coordinator.Config) { c.Name = "a,b" },
		"HOST:PORT":                            func(c *coordinator.Config) { c.Listen = "localhost" },
		"fixed port":                           func(c *coordinator.Config) { c.Listen = "localhost:0" },
		"--listen 0.0.0.0:1 is not a loopback": func(c *coordinator.Config) { c.Listen = "0.0.0.0:1" },
		"--peer-listen :2 is not a loopback":   func(c *coordinator.Config) { c.PeerListen = ":2" },
		"b.example:2380 is not a loopback":     func(c *coordinator.Config) { c.InitialCluster = []string{"b=b.example"} },
		"set --peer-advertise":                 func(c *coordinator.Config) { c.PeerListen, c.TLSDirectory = ":2", tlsDirectory },
		"plus 65535 exceeds":                   func(c *coordinator.Config) { c.PortOffset = 65535 },
		"must contain a=127.0.0.1:12":          func(c *coordinator.Config) { c.PortOffset, c.InitialCluster = 10, []string{"b=127.0.0.1:2"} },
		"unique name":                          func(c *coordinator.Config) { c.InitialCluster = []string{"a=127.0.0.1:2", "a=127.0.0.1:3"} },
		"must contain a=127.0.0.1:2":           func(c *coordinator.Config) { c.InitialCluster = []string{"b=127.0.0.1:2"} },
	} {
		config := coordinator.Config{
			Name: "a", DataDirectory: "data", Listen: "127.0.0.1:1", PeerListen: "127.0.0.1:2",
			InitialCluster: []string{" a = HTTP://127.0.0.1:2/", ""},
		}
		_, err := coordinator.New(config)
		assertNoError(t, err)
		modify(&config)
		_, err = coordinator.New(config)
		assertErrorContains(t, err, expected)
	}
}

func TestDeletingOnlyMemberDirectoriesChangesClusterID(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	var clusterIDs [2]uint64
	for index := range clusterIDs {
		members.Start()
		putValue(t, members[0], "value")
		_, clusterIDs[index] = assertValue(t, members[0], "value")
		for _, member := range members {
			member.Stop()
			assertNoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, "member")))
		}
	}
	if clusterIDs[0] == clusterIDs[1] {
		t.Fatalf("the empty cluster kept its ID %x", clusterIDs[0])
	}
}

// Two members with outdated volumes elect a leader. The third has committed later writes.
func TestMemberAheadOfItsLeaderRejoins(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	backup := t.TempDir()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	complete, lagging, rolledBack := members[0], members[1], members[2]
	putValue(t, complete, "earlier")
	assertValue(t, rolledBack, "earlier")
	rolledBack.Stop()
	copyData(t, rolledBack, backup)
	assertNoError(t, os.Remove(filepath.Join(backup, "origin")))
	members[2:].Start()
	lagging.Stop()
	putValue(t, complete, "lost")
	complete.Stop()
	rolledBack.Stop()

	rolledBack.Config.DataDirectory = backup
	members[1:].Start()
	members[:1].Start()
	assertValue(t, complete, "earlier")
}

// A member that has skipped an entry has the leader's log index and a lower revision.
func TestMemberBehindItsLeaderRejoins(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	diverged := members[0]
	putValue(t, diverged, "earlier")
	putValue(t, diverged, "latest")
	diverged.Stop()
	assertValue(t, members[1], "latest") // waits for a leader among the others

	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(diverged.Config.DataDirectory))
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	revisions, _ := transaction.UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
	transaction.UnsafeDelete(schema.Key, revisions[len(revisions)-1])
	transaction.Unlock()
	assertNoError(t, database.Close())

	diverged.Start()
	polling.NewWaiter(time.Minute)(t, "the diverged member has the leader's value", func() bool {
		return diverged.IsReady() && string(applyOperation(t, diverged, clientv3.OpGet("key")).Get().Kvs[0].Value) == "latest"
	})
}

func TestDefragmentFailsIfMemberStops(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	members := coordinatortest.NewCluster(t, 3)
	members.Start()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var finishedNames []string
	err := coordinator.DefragmentCluster(ctx, members.ListEndpoints(), nil, func(name string, _ int64) {
		finishedNames = append(finishedNames, name)
		for _, member := range members {
			if len(finishedNames) == 2 && !slices.Contains(finishedNames, member.Config.Name) {
				member.Stop()
			}
		}
	})
	assertErrorContains(t, err, "has stopped responding")
	assertNoError(t, ctx.Err())
}
