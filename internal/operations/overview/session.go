package overview

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// objectIDPattern matches the IDs of the model APIs, which contain a session ID.
var objectIDPattern = regexp.MustCompile(`^(?:resp|msg|chatcmpl|cmpl|fc|rs)[_-](.+?)(?:_\d+)*$`)

// Session is a session's directory record, the state of each recorded replica, and
// its history.
type Session struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant,omitempty"`
	// State is "generating", "idle", "failed", "unknown" without a reply from the
	// owner, or "ended" if only its events or its cached context are left.
	State   string    `json:"state"`
	Failure wire.Code `json:"failure,omitempty"`
	Epoch   uint64    `json:"epoch"`
	// Protection is "full" or "repairing". It and the next three fields come from the owner.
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

// listSessionIDs returns the sessions that quotedID may name. The literal reading is
// first, because a client may choose a session ID such as msg_1.
func listSessionIDs(quotedID string) []string {
	id := strings.TrimFunc(quotedID, func(character rune) bool {
		return character != '_' && character != '-' && !unicode.In(character, unicode.Letter, unicode.Digit)
	})
	if match := objectIDPattern.FindStringSubmatch(id); match != nil {
		return []string{id, match[1]}
	}
	return []string{id}
}

// CollectSession queries a session's record, its replicas, and every member for its
// events. quotedID is a session ID or the ID of a response, message or completion.
// tenantName is empty in a cluster without API keys.
func (c *Collector) CollectSession(ctx context.Context, tenantName, quotedID string) (*Session, error) {
	// Without a quorum, which is when streams stay paused, outdated records have to do.
	roster, quorumError := c.readRoster(ctx)
	action := wire.DirectoryRead
	if quorumError != nil {
		action = wire.DirectoryReadStale
	}
	tenantName = strings.TrimSpace(tenantName)
	for _, id := range listSessionIDs(quotedID) {
		key := tenant.Tenant{Name: tenantName}.MakeKey(id)
		results := make(chan wire.DirectoryResult, 1)
		c.directory.Call(wire.DirectoryRequest{Action: action, Key: key}, func(result wire.DirectoryResult) { results <- result })
		result := <-results
		if result.Err != nil {
			return nil, ErrNoQuorum
		}
		status := &Session{ID: id, Tenant: tenantName, State: "ended", Replicas: []Replica{}, Events: c.collectSessionEvents(ctx, roster.Members, key)}
		if result.Record.Exists() {
			c.collectReplicas(ctx, roster, key, &result.Record, status)
		}
		if result.Record.Exists() || len(status.Events) > 0 {
			return status, nil
		}
	}
	if quorumError != nil {
		return nil, quorumError
	}
	return nil, fmt.Errorf("session %.200q: %w; it belongs to another tenant, never existed, or has ended without a recorded pause", quotedID, ErrNotFound)
}

func (c *Collector) collectReplicas(ctx context.Context, roster *directory.Roster, key string, record *wire.Record, status *Session) {
	status.State = "unknown"
	if record.Failure != wire.CodeOK {
		status.State = "failed"
	}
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
	if err := c.queryMember(ctx, member, ReplicaPath+"?key="+url.QueryEscape(key), &summary); err != nil {
		return nil, fmt.Errorf("unreachable: %w", err)
	}
	if summary == nil {
		return nil, fmt.Errorf("%s has no replica of the session", member.Name)
	}
	replica.LastEventID, replica.ContextTokens = summary.LastEventID, summary.ContextTokens
	return summary, nil
}

func (s *Session) applyOwnerSummary(summary *session.Summary) {
	s.State = "idle"
	if summary.Generating {
		s.State = "generating"
	} else if summary.IsCache {
		s.State = "ended"
	}
	s.Protection = "full"
	if summary.Repairing {
		s.Protection = "repairing"
	}
	s.SameRack = summary.SameRack
	s.Standby = summary.Standby
	s.CompleteCopies = summary.CompleteCopies
}
