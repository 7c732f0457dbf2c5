package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// getRestoreMarkerPath names the file that holds the snapshot's revision, from a restore until the member first serves.
func getRestoreMarkerPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "restored")
}

func markRestored(dataDirectory string) error {
	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(dataDirectory))
	store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	revision := strconv.FormatInt(store.Rev(), 10)
	return errors.Join(store.Close(), database.Close(), renameio.WriteFile(getRestoreMarkerPath(dataDirectory), []byte(revision), 0o600))
}

// completeRestore makes a new generation the first write of a restored cluster. Two restores of one
// snapshot have one cluster ID, so a member that has missed the second would otherwise take it for
// a rollback, and end the sessions that have started since.
func completeRestore(ctx context.Context, etcd *etcdserver.EtcdServer, dataDirectory string) error {
	path := getRestoreMarkerPath(dataDirectory)
	marker, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	revision, parseErr := strconv.ParseInt(string(marker), 10, 64)
	if err := cmp.Or(err, parseErr); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err := repeatWrite(ctx, func(ctx context.Context) error { return startGeneration(ctx, etcd, revision) }); err != nil {
		return err
	}
	return os.Remove(path)
}

// repeatWrite calls write until it succeeds, etcd is over its quota or ctx ends.
func repeatWrite(ctx context.Context, write func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		err := write(attempt)
		cancel()
		if err == nil || errors.Is(err, etcderrors.ErrNoSpace) {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(joinRetryDelay):
		}
	}
}

// startGeneration does nothing if the cluster has passed snapshotRevision.
func startGeneration(ctx context.Context, etcd *etcdserver.EtcdServer, snapshotRevision int64) error {
	key := []byte(wire.RollbackKey)
	stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: key})
	if err != nil || stored.Header.Revision > snapshotRevision {
		return err
	}
	previous, _ := wire.ParseGeneration(cmp.Or(stored.Kvs...).GetValue()) // 0 without the key
	_, err = etcd.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: snapshotRevision + 1}}},
		Success: []*pb.RequestOp{newPut(wire.RollbackKey, wire.FormatNextGeneration(previous, time.Now()))},
	})
	return err
}
