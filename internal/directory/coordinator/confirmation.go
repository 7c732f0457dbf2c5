package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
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

// waitForRestoredMajority returns true once a majority, including this member, has not run since a
// restore, or once a majority without it knows no earlier run of it. It returns false once a majority
// knows one. Each restore of one snapshot yields the same IDs, so a member that is restored alone
// would otherwise vote without its log.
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
		restoredCount, firstRunCount, earlierRunCount := c.countRunReports(ctx, clusterID)
		// A minority that has run may have missed this member's run.
		isFirstRun = restoredCount+1 > len(c.peers)/2 || restoredCount+firstRunCount > len(c.peers)/2
		if isFirstRun || earlierRunCount > len(c.peers)/2 {
			return isFirstRun, nil
		}
		if time.Since(start) > probeTimeout {
			logLimiter.Do(func() {
				c.config.Logger.Warn("waiting for the other coordinators: a majority must restore the same snapshot, or have a quorum without this one",
					"restored_peers", restoredCount, "peers_that_ran_without_this_one", firstRunCount, "peers_with_earlier_data", earlierRunCount)
				if firstRunCount > 0 && earlierRunCount == 0 {
					c.config.Logger.Warn("if this coordinator has never run since the cluster's restore, create this empty file and restart it",
						"path", getStartMarkerPath(c.config.DataDirectory))
				}
			})
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(joinRetryDelay):
		}
	}
}

// countRunReports counts the responding peers of clusterID that know a run of no member, only runs
// of other members, and a run of this member.
func (c *Coordinator) countRunReports(ctx context.Context, clusterID types.ID) (restoredCount, firstRunCount, earlierRunCount int) {
	var probes sync.WaitGroup
	var restores, firstRuns, earlierRuns atomic.Int64
	for name, urls := range c.peers {
		if name != c.config.Name {
			probes.Go(func() {
				switch members, header, _ := c.fetchMemberList(ctx, urls.String()); {
				case header.Get(clusterIDHeader) != clusterID.String():
				case !c.isFirstStart(members):
					earlierRuns.Add(1)
				case slices.ContainsFunc(members, func(other membership.Member) bool { return len(other.ClientURLs) > 0 }):
					firstRuns.Add(1)
				default:
					restores.Add(1)
				}
			})
		}
	}
	probes.Wait()
	return int(restores.Load()), int(firstRuns.Load()), int(earlierRuns.Load())
}
