package directory

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// restoreAddresses sets Address and Models of the departed nodes whose roster entries lack them, as far as
// etcd's history has their registrations. Only a refused connection shows at once that a node has ended.
func (c *Client) restoreAddresses(ctx context.Context, nodes []*wire.Member) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, node := range nodes {
		if node.Address != "" {
			continue
		}
		former, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, func(ctx context.Context, target *endpoint) (*wire.Member, error) {
			return readLastRegistration(ctx, target, newRosterEntry(node))
		})
		if err != nil {
			c.logger.Warn("a departed node's address is unknown", "node", node.Name, "error", err)
		} else if former != nil && former.ID == node.ID {
			node.Address, node.Models = former.Address, former.Models
		}
	}
}

// readLastRegistration returns nil if the registration that wrote entry has been compacted. It bisects the
// revisions since that write, because a watch would block etcd's writes while it replays them.
func readLastRegistration(ctx context.Context, target *endpoint, entry RosterEntry) (*wire.Member, error) {
	stored, err := target.Range(ctx, &pb.RangeRequest{Key: []byte(entry.formatKey(rosterPrefix)), Serializable: true})
	if err != nil || len(stored.Kvs) == 0 {
		return nil, err
	}
	for low, high := stored.Kvs[0].ModRevision, stored.Header.GetRevision(); low < high; {
		revision := low + (high-low)/2
		response, err := target.Range(ctx, &pb.RangeRequest{Key: []byte(entry.formatKey(memberPrefix)), Revision: revision, Serializable: true})
		switch {
		case errors.Is(err, rpctypes.ErrGRPCCompacted):
			low = revision + 1
		case err != nil:
			return nil, err
		case len(response.Kvs) == 0:
			high = revision
		default:
			return decodeMember(response.Kvs[0].Value)
		}
	}
	return nil, nil
}
