package directory

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// compactionProbeInterval is how often a reuseMarker asks whether its marks are still needed.
const compactionProbeInterval = 10 * time.Second

// reuseMarker keeps storeLostRecords from a key that has been created in the present generation, even
// after its deletion. That function acts only until the generation's first revision is compacted, so
// later creates need no mark. Only the single worker of the create queue uses a reuseMarker.
type reuseMarker struct {
	// The other fields describe the generation of version.
	version     directoryVersion
	isCompacted bool
	nextProbe   time.Time
}

// addMarks adds the put of its key's mark to each of creates, which were built for batch in current.
func (m *reuseMarker) addMarks(client *Client, current directoryVersion, batch []*call, creates []*pb.RequestOp) error {
	if current.rollbackRevision == 0 {
		return nil
	}
	if !m.version.hasSameGeneration(current) {
		*m = reuseMarker{version: current}
		client.failureLease.invalidate() // The reset may have removed it.
	}
	if !m.isCompacted && time.Now().After(m.nextProbe) {
		m.isCompacted, m.nextProbe = client.isCompacted(current.rollbackRevision), time.Now().Add(compactionProbeInterval)
	}
	if m.isCompacted {
		return nil
	}
	for index, pending := range batch {
		leaseID, err := client.failureLease.acquire(client)
		if err != nil {
			return err
		}
		create := creates[index].GetRequestTxn()
		create.Success = append(create.Success, newPut(formatLostKey(current.generation, pending.Key), "", leaseID))
	}
	return nil
}

// isCompacted returns false if etcd does not answer.
func (c *Client) isCompacted(revision int64) bool {
	response, err := sendHedged(c.lifetime, c, c.getHedgeDelay(), requestTimeout, func(ctx context.Context, target *endpoint) (*pb.RangeResponse, error) {
		response, err := target.Range(ctx, &pb.RangeRequest{Key: []byte(unusedKey), Revision: revision, Serializable: true})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil, nil
		}
		return response, err
	})
	return response == nil && err == nil
}
