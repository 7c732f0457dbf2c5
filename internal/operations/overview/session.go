package overview

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session is a session's directory record and the state of each recorded replica.
type Session struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant,omitempty"`
	// State is "generating", "idle", "failed", or "unknown" without a reply from the owner.
	State   string    `json:"state"`
	Failure wire.Code `json:"failure,omitempty"`
	Epoch   uint64    `json:"epoch"`
	// Protection is "full" or "repairing". It and SameRack come from the owner.
	Protection string `json:"protection,omitempty"`
	SameRack   bool   `json:"same_rack"`
	// Replicas starts with the owner.
	Replicas []Replica `json:"replicas"`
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

// CollectSession queries a session's record and replicas. tenantName is empty in a
// cluster without API keys.
func (c *Collector) CollectSession(ctx context.Context, tenantName, sessionID string) (*Session, error) {
	key := tenant.Tenant{Name: tenantName}.MakeKey(sessionID)
	results := make(chan wire.DirectoryResult, 1)
	c.directory.Call(wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key}, func(result wire.DirectoryResult) { results <- result })
	result := <-results
	if result.Err != nil {
		return nil, fmt.Errorf("read session %q in etcd: %w", sessionID, result.Err)
	}
	record := result.Record
	if !record.Exists() {
		return nil, fmt.Errorf("session %q: %w", sessionID, ErrNotFound)
	}
	if err := c.refreshMembers(ctx); err != nil {
		return nil, err
	}

	memberIDs := record.ListMembers()
	status := &Session{ID: sessionID, Tenant: tenantName, State: "unknown", Epoch: record.Epoch, Replicas: make([]Replica, len(memberIDs))}
	if record.Failure != wire.CodeOK {
		status.State, status.Failure = "failed", record.Failure
	}
	var group sync.WaitGroup
	for index, id := range memberIDs {
		group.Go(func() {
			replica := &status.Replicas[index]
			replica.Role = "buddy"
			if id == record.Owner {
				replica.Role = "owner"
			}
			if summary, err := c.queryReplica(ctx, id, key, replica); err != nil {
				replica.Error = err.Error()
			} else if id == record.Owner && summary.IsOwner {
				status.applyOwnerSummary(summary)
			}
		})
	}
	group.Wait()
	return status, nil
}

// queryReplica fills replica with what it learns about the copy on node id.
func (c *Collector) queryReplica(ctx context.Context, id wire.MemberID, key string, replica *Replica) (*session.Summary, error) {
	index := slices.IndexFunc(c.members, func(member *wire.Member) bool { return member.ID == id })
	if index < 0 {
		return nil, fmt.Errorf("member %d is no longer registered", id)
	}
	member := c.members[index]
	replica.Node, replica.Rack = member.Name, member.Rack
	var listing struct{ Sessions []session.Summary }
	if err := c.queryMember(ctx, member, "/v1/sessions", &listing); err != nil {
		return nil, fmt.Errorf("unreachable: %w", err)
	}
	for _, summary := range listing.Sessions {
		if summary.Key == key {
			replica.LastEventID, replica.ContextTokens = summary.LastEventID, summary.ContextTokens
			return &summary, nil
		}
	}
	return nil, fmt.Errorf("%s has no replica of the session", member.Name)
}

func (s *Session) applyOwnerSummary(summary *session.Summary) {
	s.State, s.Protection, s.SameRack = "idle", "full", summary.SameRack
	if summary.Generating {
		s.State = "generating"
	}
	if summary.Repairing {
		s.Protection = "repairing"
	}
}
