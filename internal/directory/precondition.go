package directory

import (
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// nodeSnapshot is the state of all nodes at one revision. It verifies a wire.Precondition.
//
// Only a registration can violate a precondition that has held, and each one writes its node's
// roster entry. The swap requires that those entries are no newer than revision. So once a
// precondition has failed, no earlier attempt of that swap can be applied either.
type nodeSnapshot struct {
	revision             int64
	registered, departed []*wire.Member
}

// readNodeSnapshot is linearizable, unlike a watch.
func (c *Client) readNodeSnapshot() (nodeSnapshot, error) {
	const kind = string(wire.KindNode) + "/"
	// etcd serves a transaction without a quorum only if all its reads are serializable.
	read := newTransaction(newPrefixGet(memberPrefix+kind, false), newPrefixGet(rosterPrefix+kind, false), newPrefixGet(replacedPrefix, false), newGet(unusedKey, false))
	response, err := sendHedged(c.lifetime, c, c.getHedgeDelay(), listTimeout, read)
	if err != nil {
		return nodeSnapshot{}, fmt.Errorf("read the nodes for a precondition: %w", err)
	}
	registered, departed := decodeRoster(response)
	departed = slices.DeleteFunc(departed, func(entry RosterEntry) bool { return entry.HasExited })
	snapshot := nodeSnapshot{revision: response.Header.GetRevision(), departed: listRecoverableNodes(departed)}
	for _, pair := range registered {
		member, err := decodeMember(pair.Value)
		if err != nil {
			return nodeSnapshot{}, fmt.Errorf("read %s for a precondition: %w", pair.Key, err)
		}
		snapshot.registered = append(snapshot.registered, member)
	}
	return snapshot, nil
}

// listConditions returns the conditions under which precondition stays as true as it is in s.
func (s *nodeSnapshot) listConditions(precondition *wire.Precondition) (conditions []*pb.Compare) {
	if precondition.AllNodes != nil {
		condition := s.requireNoNewerEntry("")
		condition.RangeEnd = []byte(clientv3.GetPrefixRangeEnd(string(condition.Key)))
		return []*pb.Compare{condition}
	}
	for _, node := range s.departed {
		if slices.Contains(precondition.Ended, node.ID) {
			conditions = append(conditions, s.requireNoNewerEntry(node.Name))
		}
	}
	return conditions
}

func (s *nodeSnapshot) requireNoNewerEntry(name string) *pb.Compare {
	key := RosterEntry{Kind: wire.KindNode, Name: name}.formatKey(rosterPrefix)
	return &pb.Compare{Key: []byte(key), Result: pb.Compare_LESS, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: s.revision + 1}}
}

// applyPreconditions adds each call's precondition to its swap in operations. It replaces a
// swap whose precondition is already false by a read, and sets the Conflicts of its result.
func (c *Client) applyPreconditions(batch []*call, operations []*pb.RequestOp, results []wire.DirectoryResult) error {
	snapshot, err := c.readNodeSnapshot()
	if err != nil {
		return err
	}
	for index, pending := range batch {
		results[index].Conflicts = pending.Precondition.ListConflicts(snapshot.registered, snapshot.departed)
		if len(results[index].Conflicts) > 0 {
			operations[index] = newGet(formatRecordKey(pending.Key), false)
			continue
		}
		swap := operations[index].GetRequestTxn()
		swap.Compare = append(swap.Compare, snapshot.listConditions(pending.Precondition)...)
	}
	return nil
}
