package coordinator

import (
	"log/slog"
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The test fails if an upgrade of raft changes logLossMessage.
func TestCommitBeyondTheLogMarksTheDataOutdated(t *testing.T) {
	c := &Coordinator{config: Config{DataDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}}
	follower, err := raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: 10, HeartbeatTick: 1, MaxInflightMsgs: 1,
		Storage: raft.NewMemoryStorage(), Logger: etcdserver.NewRaftLoggerZap(c.newEtcdLogger()),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		panicValue := recover()
		origin, err := os.ReadFile(getOriginPath(c.config.DataDirectory))
		if string(origin) != string(dataOutdated) {
			t.Errorf("after the panic %v, the origin is %q (error %v), expected %q", panicValue, origin, err, dataOutdated)
		}
	}()
	t.Log(follower.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1)), Commit: new(uint64(10))}))
}
