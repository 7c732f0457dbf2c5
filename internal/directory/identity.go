package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	cellIdentityKey    = "/tandem/identity/cell"
	clusterIdentityKey = "/tandem/identity/cluster"
)

// ErrWrongDirectory reports an etcd that belongs to another cell or cluster, or an unsupported proxy.
var ErrWrongDirectory = errors.New("wrong etcd")

// Identity names the cell that an etcd serves.
type Identity struct {
	Cell wire.CellID
	// ClusterName is empty in an etcd that was never given one, and for a member that accepts any.
	ClusterName string
}

// ClaimIdentity stores the parts of expected that etcd lacks, and returns ErrWrongDirectory if
// it has others. An etcd with members but no stored cell is cell 0.
func (c *Client) ClaimIdentity(ctx context.Context, expected Identity) error {
	stored, err := c.claimValue(ctx, cellIdentityKey, expected.Cell.String(), requireEmptyRange(rosterPrefix, rosterPrefix))
	if err != nil {
		return err
	}
	if err := c.checkNoProxy(ctx); err != nil {
		return err
	}
	endpoints := strings.Join(c.config.Endpoints, ",")
	if stored = cmp.Or(stored, wire.CellID(0).String()); stored != expected.Cell.String() {
		return fmt.Errorf("%w: %s serves %s, not %s; check --cell and the endpoints", ErrWrongDirectory, endpoints, stored, expected.Cell)
	}
	if expected.ClusterName == "" {
		return nil
	}
	stored, err = c.claimValue(ctx, clusterIdentityKey, expected.ClusterName)
	if err == nil && stored != expected.ClusterName {
		return fmt.Errorf("%w: %s serves the cluster %q, not %q; check --cluster-name and the endpoints", ErrWrongDirectory, endpoints, stored, expected.ClusterName)
	}
	return err
}

// checkNoProxy returns ErrWrongDirectory if the endpoint that last answered is "etcd grpc-proxy", which lists
// itself as a member without an ID. That proxy caches reads, and hides a restore from requireNoReset.
func (c *Client) checkNoProxy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	target := c.preferred.Load()
	list, _ := pb.NewClusterClient(target.connection).MemberList(ctx, &pb.MemberListRequest{}) // An error shows no proxy.
	if members := list.GetMembers(); len(members) > 0 && members[0].ID == 0 {
		return fmt.Errorf("%w: %s is an etcd grpc-proxy, which is not supported; list etcd's own members as the endpoints", ErrWrongDirectory, target.address)
	}
	return nil
}

// claimValue stores value if key is absent and conditions hold. It returns the resulting value.
func (c *Client) claimValue(ctx context.Context, key, value string, conditions ...*pb.Compare) (string, error) {
	response, err := sendHedged(ctx, c, c.getHedgeDelay(), requestTimeout, newTransaction(newGet(key, true)))
	if err == nil && getValue(response.Responses[0]) == "" {
		claim := newConditionalWrite(key, newPut(key, value, 0), append(conditions, requireAbsent(key))...)
		response, err = sendWrite(ctx, c, c.getHedgeDelay(), newTransaction(claim))
	}
	if err != nil {
		return "", err
	}
	if response.Responses[0].GetResponseTxn().GetSucceeded() {
		return value, nil
	}
	return getValue(response.Responses[0]), nil
}

// ReadIdentity returns the stored Identity. It needs no quorum.
func (c *Client) ReadIdentity(ctx context.Context) (Identity, error) {
	response, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, newTransaction(newGet(cellIdentityKey, true), newGet(clusterIdentityKey, true)))
	if err != nil {
		return Identity{}, err
	}
	id, err := wire.ParseCellID(cmp.Or(getValue(response.Responses[0]), "0"))
	return Identity{Cell: id, ClusterName: getValue(response.Responses[1])}, err
}
