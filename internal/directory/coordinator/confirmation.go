package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
)

const (
	// clusterIDHeader is part of etcd's response at membersPath.
	clusterIDHeader = "X-Etcd-Cluster-ID"
	// restoredTerm is the raft term that a restore writes. Every election has a higher one.
	restoredTerm = 1
)

// confirmData resolves dataUnconfirmed to dataCurrent or dataOutdated, and records the result.
func (c *Coordinator) confirmData(ctx context.Context) (dataState, error) {
	if len(c.peers) == 1 {
		return dataCurrent, nil
	}
	clusterID, term, err := readLogState(c.config.DataDirectory)
	if err != nil {
		return "", fmt.Errorf("--data-dir %s: read the write-ahead log: %w", c.config.DataDirectory, err)
	}
	if term <= restoredTerm {
		isFirstRun, err := c.waitForRestoredMajority(ctx, clusterID)
		if err != nil {
			return "", err
		}
		if isFirstRun {
			return dataCurrent, markStarted(c.config.DataDirectory)
		}
		c.config.Logger.Warn("discarding the restored snapshot, because this member has already run in the cluster of the other coordinators; " +
			"to restore the cluster, stop all coordinators first")
	}
	return dataOutdated, markOutdated(c.config.DataDirectory)
}

// readLogState returns the cluster ID and the latest raft term of the write-ahead log.
func readLogState(dataDirectory string) (clusterID types.ID, term uint64, err error) {
	logDirectory := datadir.ToWALDir(dataDirectory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	if err != nil {
		return 0, 0, err
	}
	snapshots = append([]*walpb.Snapshot{{}}, snapshots...)
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, snapshots[len(snapshots)-1])
	if err != nil {
		return 0, 0, err
	}
	defer log.Close()
	encoded, state, _, err := log.ReadAll()
	if err != nil {
		return 0, 0, err
	}
	var metadata pb.Metadata
	err = proto.Unmarshal(encoded, &metadata)
	return types.ID(metadata.GetClusterID()), state.GetTerm(), err
}

// waitForRestoredMajority returns true once a majority of the cluster, including this member, knows
// no earlier run of it, and false once a majority does. Each restore of one snapshot yields the
// same IDs, so a member that is restored alone would otherwise vote without its log.
func (c *Coordinator) waitForRestoredMajority(ctx context.Context, clusterID types.ID) (isFirstRun bool, err error) {
	// This is no member list, so that peers with empty directories do not bootstrap a cluster.
	stopServing, err := c.serveMembersPath(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(clusterIDHeader, clusterID.String())
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	if err != nil {
		return false, err
	}
	defer stopServing()
	start, logLimiter := time.Now(), rate.Sometimes{Interval: joinLogInterval}
	for {
		firstRunCount, earlierRunCount := c.countRunReports(ctx, clusterID)
		if isFirstRun = firstRunCount+1 > len(c.peers)/2; isFirstRun || earlierRunCount > len(c.peers)/2 {
			return isFirstRun, nil
		}
		if time.Since(start) > probeTimeout {
			logLimiter.Do(func() {
				c.config.Logger.Warn("waiting for the other coordinators: a majority must restore the same snapshot, or have a quorum without this one",
					"restored_peers", firstRunCount, "peers_with_earlier_data", earlierRunCount)
			})
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(joinRetryDelay):
		}
	}
}

// countRunReports counts the responding peers of clusterID by whether they know an earlier run of this member.
func (c *Coordinator) countRunReports(ctx context.Context, clusterID types.ID) (firstRunCount, earlierRunCount int) {
	var probes sync.WaitGroup
	var firstRuns, earlierRuns atomic.Int64
	for name, urls := range c.peers {
		if name != c.config.Name {
			probes.Go(func() {
				switch members, header, _ := c.fetchMemberList(ctx, urls.String()); {
				case header.Get(clusterIDHeader) != clusterID.String():
				case c.isFirstStart(members):
					firstRuns.Add(1)
				default:
					earlierRuns.Add(1)
				}
			})
		}
	}
	probes.Wait()
	return int(firstRuns.Load()), int(earlierRuns.Load())
}
