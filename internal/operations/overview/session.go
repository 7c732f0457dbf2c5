package overview

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session is a session's directory record, the state of each recorded replica, and
// its history.
type Session struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant,omitempty"`
	Cell   string `json:"cell,omitempty"`
	// Request is set if the session was found by a request's ID.
	Request *history.Request `json:"request,omitempty"`
	// State is "generating", "idle", "failed", "unknown" without a reply from the
	// owner, "ended" if only its events or its cached context are left, or "refused" if
	// Request created no session.
	State   string    `json:"state"`
	Failure wire.Code `json:"failure,omitempty"`
	Epoch   uint64    `json:"epoch"`
	// Protection is a wire.Protection. It and the next three fields come from the owner.
	Protection     string `json:"protection,omitempty"`
	SameRack       bool   `json:"same_rack"`
	Standby        string `json:"standby,omitempty"`
	CompleteCopies int    `json:"complete_copies"`
	// Replicas starts with the owner.
	Replicas []Replica `json:"replicas"`
	// Events is ordered oldest first. It lacks those of members that did not respond.
	Events []history.Event `json:"events"`
}

// Replica is one node's copy of a session.
type Replica struct {
	Role string `json:"role"` // "owner" or "buddy"
	Node string `json:"node,omitempty"`
	Rack string `json:"rack,omitempty"`
	// Error explains why the remaining fields are unknown.
	Error         string `json:"error,omitempty"`
	LastEventID   uint64 `json:"last_event_id"`
	ContextTokens int    `json:"context_tokens"`
}

// CollectSession queries a session's record, its replicas and its events. quotedID is the ID of
// a session, response, message, completion or request. tenantName is needed only if several
// tenants use that ID.
func (c *Collector) CollectSession(ctx context.Context, tenantName, quotedID string) (*Session, error) {
	search, err := newLookup(tenantName, quotedID)
	if err != nil {
		return nil, err
	}
	cluster := c.readTopology(ctx)
	found, err := c.resolveLookup(ctx, search, cluster)
	if err != nil {
		return nil, err
	}
	status := &Session{State: "ended", Replicas: []Replica{}, Events: []history.Event{}}
	status.Tenant, status.ID = tenant.SplitKey(found.key)
	if request := search.listLatestRequests()[status.Tenant]; request != nil && request.Key == found.key {
		status.Request = request
	}
	members, _ := cluster.listGateways()
	var replicas sync.WaitGroup
	switch {
	case found.record.Exists():
		status.Cell = found.cell.ID.String()
		members = append(members, found.cell.listMembers(wire.KindNode)...)
		replicas.Go(func() { c.collectReplicas(ctx, &found.cell.Roster, found.key, &found.record, status) })
	case status.Request != nil && status.Request.Refusal != "":
		status.State = "refused"
		return status, nil
	case found.err != nil:
		status.State = "unknown"
	default:
		members = append(members, cluster.listNodes()...)
	}
	status.Events = c.collectSessionEvents(ctx, members, found.key)
	replicas.Wait()
	return status, nil
}

// getRecordState returns the Session.State that applies without a reply from the owner.
func getRecordState(record *wire.Record) string {
	if record.Failure != wire.CodeOK {
		return "failed"
	}
	return "unknown"
}

func getSummaryState(summary *session.Summary) string {
	switch {
	case summary.Generating:
		return "generating"
	case summary.IsCache:
		return "ended"
	default:
		return "idle"
	}
}

func (c *Collector) collectReplicas(ctx context.Context, roster *directory.Roster, key string, record *wire.Record, status *Session) {
	status.State = getRecordState(record)
	status.Failure = record.Failure
	status.Epoch = record.Epoch
	memberIDs := record.ListMembers()
	status.Replicas = make([]Replica, len(memberIDs))
	var group sync.WaitGroup
	for index, id := range memberIDs {
		group.Go(func() {
			replica := &status.Replicas[index]
			replica.Role = "buddy"
			if id == record.Owner {
				replica.Role = "owner"
			}
			summary, err := c.queryReplica(ctx, roster, id, key, replica)
			if err != nil {
				replica.Error = err.Error()
			} else if id == record.Owner && summary.IsOwner {
				status.applyOwnerSummary(summary)
			}
		})
	}
	group.Wait()
}

// queryReplica fills replica with what it learns about the copy on node id.
func (c *Collector) queryReplica(ctx context.Context, roster *directory.Roster, id wire.MemberID, key string, replica *Replica) (*session.Summary, error) {
	for _, entry := range roster.Departed {
		if entry.ID == id {
			replica.Node, replica.Rack = entry.Name, entry.Rack
		}
	}
	index := slices.IndexFunc(roster.Members, func(member *wire.Member) bool { return member.ID == id })
	if index < 0 {
		return nil, fmt.Errorf("member %d is no longer registered", id)
	}
	member := roster.Members[index]
	replica.Node, replica.Rack = member.Name, member.Rack
	var summary *session.Summary
	if err := queryMember(ctx, c.client, member.AdminURL, ReplicaPath+"?key="+url.QueryEscape(key), &summary); err != nil {
		return nil, fmt.Errorf("unreachable: %w", err)
	}
	if summary == nil {
		return nil, fmt.Errorf("%s has no replica of the session", member.Name)
	}
	replica.LastEventID, replica.ContextTokens = summary.LastEventID, summary.ContextTokens
	return summary, nil
}

func (s *Session) applyOwnerSummary(summary *session.Summary) {
	s.State = getSummaryState(summary)
	s.Protection = string(wire.DescribeProtection(summary.IsLogOnly, summary.Repairing))
	s.SameRack = summary.SameRack
	s.Standby = summary.Standby
	s.CompleteCopies = summary.CompleteCopies
}
