package directory

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// The roster lists the members that are expected to run. Its keys have no lease,
	// so a dead member stays visible to operators, and a silent node to a gateway that starts later.
	rosterPrefix = "/tandem/roster/"
	// A node that deleteRosterEntry has removed from the roster may only be cut off. Its entry stays
	// below replacedPrefix until SweepRecords finds no record that lists it.
	replacedPrefix = "/tandem/replaced/"
	// drainedEntryTTL is how long a drained member stays in the roster.
	drainedEntryTTL = 10 * time.Minute
)

// RosterEntry identifies the last process that registered under a name.
type RosterEntry struct {
	ID        wire.MemberID   `json:"id"`
	Kind      wire.MemberKind `json:"kind"`
	Name      string          `json:"name"`
	Rack      string          `json:"rack,omitempty"`
	Address   string          `json:"address,omitempty"`
	Models    []string        `json:"models,omitempty"`
	IsDrained bool            `json:"drained,omitempty"`
	// HasExited is the proof that the process has ended without a drain.
	HasExited bool `json:"exited,omitempty"`
}

// Roster holds the registered members, ordered by kind and name, and the entries of
// those that are no longer registered.
type Roster struct {
	Members  []*wire.Member
	Departed []RosterEntry
	// Incompatible holds the registered members that this release ignores.
	Incompatible []*wire.Member
}

func newRosterEntry(member *wire.Member) RosterEntry {
	return RosterEntry{ID: member.ID, Kind: member.Kind, Name: member.Name, Rack: member.Rack, Address: member.Address, Models: member.Models}
}

func (e RosterEntry) formatKey(prefix string) string { return prefix + string(e.Kind) + "/" + e.Name }

func (e RosterEntry) encodeValue() string {
	value, _ := json.Marshal(e) // Integers, strings and booleans cannot fail.
	return string(value)
}

// newPrefixGet returns a read that needs no quorum.
func newPrefixGet(prefix string, keysOnly bool) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), Serializable: true, KeysOnly: keysOnly}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// ReadRoster needs no quorum, so its result may be outdated. After a successful
// CheckQuorum it reads from an endpoint that is up to date.
func (c *Client) ReadRoster(ctx context.Context) (Roster, error) {
	registered, departed, err := c.readRoster(ctx, false)
	if err != nil {
		return Roster{}, err
	}
	members := map[string]*wire.Member{}
	for _, pair := range registered {
		if member, err := decodeMember(pair.Value); err == nil { // WatchMembers logs the error.
			members[string(pair.Key)] = member
		}
	}
	roster := Roster{Departed: departed}
	for _, member := range sortMembers(members) {
		if member.IsCompatible() {
			roster.Members = append(roster.Members, member)
		} else {
			roster.Incompatible = append(roster.Incompatible, member)
		}
	}
	return roster, nil
}

// ListDepartedNodes returns the nodes that have lost their registration without a drain, and so may
// still hold sessions. It retries until it succeeds or ctx ends.
func (c *Client) ListDepartedNodes(ctx context.Context) []*wire.Member {
	_, departed, err := c.readRoster(ctx, true)
	for err != nil && sleepFor(ctx, slowHedgeDelay) {
		_, departed, err = c.readRoster(ctx, true)
	}
	return listRecoverableNodes(departed)
}

// listRecoverableNodes returns the nodes among departed that may return.
func listRecoverableNodes(departed []RosterEntry) (nodes []*wire.Member) {
	for _, entry := range departed {
		if entry.Kind == wire.KindNode && !entry.IsDrained {
			nodes = append(nodes, &wire.Member{ID: entry.ID, Kind: entry.Kind, Name: entry.Name, Rack: entry.Rack, Address: entry.Address, Models: entry.Models})
		}
	}
	return nodes
}

// readRoster omits the values of registered if keysOnly is set.
func (c *Client) readRoster(ctx context.Context, keysOnly bool) (registered []*mvccpb.KeyValue, departed []RosterEntry, err error) {
	read := newTransaction(newPrefixGet(memberPrefix, keysOnly), newPrefixGet(rosterPrefix, false))
	response, err := sendHedged(ctx, c, slowHedgeDelay, slowHedgeDelay+requestTimeout, read)
	if err != nil {
		return nil, nil, err
	}
	registered, departed = decodeRoster(response)
	return registered, departed, nil
}

// decodeRoster takes the response to a read below memberPrefix and to reads of entries. Only the first
// entry of each name counts.
func decodeRoster(response *pb.TxnResponse) (registered []*mvccpb.KeyValue, departed []RosterEntry) {
	registered = response.Responses[0].GetResponseRange().GetKvs()
	isListed := map[string]bool{}
	for _, pair := range registered {
		isListed[string(pair.Key)] = true
	}
	for _, entries := range response.Responses[1:] {
		for _, pair := range entries.GetResponseRange().GetKvs() {
			var entry RosterEntry
			err := json.Unmarshal(pair.Value, &entry)
			if key := entry.formatKey(memberPrefix); err == nil && !isListed[key] {
				isListed[key] = true
				departed = append(departed, entry)
			}
		}
	}
	return registered, departed
}

// MarkDrained records that member has left on purpose, unless it has a successor.
func (c *Client) MarkDrained(ctx context.Context, member *wire.Member) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lease, err := c.grantLease(ctx, drainedEntryTTL)
	if err != nil {
		return err
	}
	drained := newRosterEntry(member)
	drained.IsDrained = true
	return c.commitOperations(ctx, newEntryUpdate(rosterPrefix, member, drained, lease.ID))
}

// MarkExited records that the process of member has ended, unless it has a successor.
func (c *Client) MarkExited(ctx context.Context, member *wire.Member) error {
	exited := newRosterEntry(member)
	exited.HasExited = true
	return c.commitOperations(ctx, newEntryUpdate(rosterPrefix, member, exited, 0), newEntryUpdate(replacedPrefix, member, exited, 0))
}

// newEntryUpdate replaces the entry that member has registered by updated.
func newEntryUpdate(prefix string, member *wire.Member, updated RosterEntry, leaseID int64) *pb.RequestOp {
	key := updated.formatKey(prefix)
	return newConditionalWrite(key, newPut(key, updated.encodeValue(), leaseID), requireValue(key, pb.Compare_EQUAL, newRosterEntry(member).encodeValue()))
}

// ForgetMember removes entry from the roster, unless its name is registered again.
func (c *Client) ForgetMember(ctx context.Context, entry RosterEntry) error {
	_, err := c.deleteRosterEntry(ctx, entry)
	return err
}

func (c *Client) deleteRosterEntry(ctx context.Context, entry RosterEntry) (wasDeleted bool, err error) {
	if entry.Kind == wire.KindNode && !entry.IsDrained {
		if err := c.commitOperations(ctx, newPut(entry.formatKey(replacedPrefix), entry.encodeValue(), 0)); err != nil {
			return false, err
		}
	}
	key := entry.formatKey(rosterPrefix)
	response, err := sendWrite(ctx, c, c.getHedgeDelay(), newTransaction(newConditionalWrite(key, newDelete(key), requireAbsent(entry.formatKey(memberPrefix)))))
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(response.Responses[0].GetResponseTxn().GetResponses(), func(result *pb.ResponseOp) bool {
		return result.GetResponseDeleteRange().GetDeleted() > 0
	}), nil
}

// newRosterWrite returns the part of a registration that stores entry if condition holds.
func newRosterWrite(entry RosterEntry, condition *pb.Compare) *pb.RequestOp {
	key := entry.formatKey(rosterPrefix)
	return newConditionalWrite(key, newPut(key, entry.encodeValue(), 0), condition)
}

// replaceDeadMember removes one dead member of the kind and rack of self from the
// roster if the name of self is new: a scheduler gives a replacement another name.
// After an error the dead member stays listed until an operator removes it.
func (c *Client) replaceDeadMember(ctx context.Context, self RosterEntry) {
	stored, err := c.readRange(ctx, slowHedgeDelay, &pb.RangeRequest{Key: []byte(self.formatKey(rosterPrefix))})
	if err != nil || len(stored.Kvs) == 0 || stored.Kvs[0].Version > 1 {
		return
	}
	_, departed, _ := c.readRoster(ctx, true)
	for _, entry := range departed {
		if entry.Kind != self.Kind || entry.Rack != self.Rack || entry.IsDrained {
			continue
		}
		wasDeleted, err := c.deleteRosterEntry(ctx, entry)
		if wasDeleted || err != nil {
			return
		}
	}
}
