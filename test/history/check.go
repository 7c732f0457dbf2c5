package history

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// PromisedPause is the longest wait of a client after a single fault.
	PromisedPause = 3 * time.Second
	// PromisedErrorDelay is the longest wait of a client for an explicit error.
	PromisedErrorDelay = 10 * time.Second
)

// Limits states what a scenario permits. The zero value is what Tandem promises
// after a single fault.
type Limits struct {
	// ExtraPause is added to PromisedPause for overlapping faults.
	ExtraPause time.Duration
	// ExtraResponseTime is added for the response to a request and for its first
	// event, which may wait for etcd or behind the inputs of other sessions.
	ExtraResponseTime time.Duration
	// ErrorCodes lists the refusals and error events that clients may receive.
	ErrorCodes []wire.Code
	// OnlyIfAllMembersFail restricts the three fields above to the sessions that
	// have an epoch in which every member failed.
	OnlyIfAllMembersFail bool
	// AllowPromptCopy restarts the wait for a session's first event whenever a block
	// of its own prompt reaches a buddy.
	AllowPromptCopy bool
	// AllowElection permits directory_unavailable for a delete, within PromisedPause
	// of the first fault.
	AllowElection bool
	// RefusalCodes lists further refusals, which must not end a stream that has begun.
	RefusalCodes []wire.Code
	// AllowFullCluster permits no_capacity for a create before any fault.
	AllowFullCluster bool
	// AllowAbandonment permits turns that are cancelled without a client's request.
	AllowAbandonment bool
	// AllowEviction permits rebuilds without a loss, for contexts that exceed the memory.
	AllowEviction bool
	// MaxEpoch, if positive, bounds the reconfigurations of each session.
	MaxEpoch uint64
}

// Violation is a breach of one promise.
type Violation struct {
	// Promise is the number of the promise in docs/guarantees.md.
	Promise   int
	SessionID string
	Message   string
}

func (v Violation) String() string {
	return fmt.Sprintf("promise %d, session %q: %s", v.Promise, v.SessionID, v.Message)
}

// checker holds the state of one call of Check.
type checker struct {
	*History
	limits  Limits
	records map[epochKey]*Record
	// sessionExchanges holds the exchanges of each session ID.
	sessionExchanges map[string][]*Exchange
	// allMembersFailed holds the IDs of the sessions with such an epoch, and allBuddiesFailed those with one
	// in which only the standby, which may lack blocks, need not have failed.
	allMembersFailed, allBuddiesFailed map[string]bool
	// buddyRoles holds the followers to which an owner has assigned wire.RoleBuddy.
	buddyRoles map[followerKey]bool

	promise    int
	violations []Violation
}

type epochKey struct {
	uid   wire.UID
	epoch uint64
}

// Check returns the violations of all promises.
func (h *History) Check(limits Limits) []Violation {
	c := &checker{
		History: h, limits: limits, records: map[epochKey]*Record{}, sessionExchanges: map[string][]*Exchange{},
		allMembersFailed: map[string]bool{}, allBuddiesFailed: map[string]bool{}, buddyRoles: map[followerKey]bool{},
	}
	for _, message := range h.Messages {
		if follow, isFollow := message.Body.(*wire.Follow); isFollow && follow.Role == wire.RoleBuddy {
			c.buddyRoles[followerKey{epochKey{message.UID, follow.Record.Epoch}, message.To}] = true
		}
	}
	for _, exchange := range h.Exchanges {
		c.sessionExchanges[exchange.Request.SessionID] = append(c.sessionExchanges[exchange.Request.SessionID], exchange)
	}
	replacedNames := map[string][]string{}
	for _, failover := range h.Failovers {
		replacedNames[failover.SessionID] = append(replacedNames[failover.SessionID], failover.Peer)
	}
	for index, record := range h.Records {
		if record.Failure == "" {
			c.records[epochKey{record.UID, record.Epoch}] = &h.Records[index]
			c.allMembersFailed[record.SessionID] = c.allMembersFailed[record.SessionID] || h.haveAllMembersFailed(&record, replacedNames[record.SessionID])
			record.Buddies = c.listBuddies(&record)
			c.allBuddiesFailed[record.SessionID] = c.allBuddiesFailed[record.SessionID] || h.haveAllMembersFailed(&record, replacedNames[record.SessionID])
		}
	}
	for index, checks := range [][]func(){
		{c.checkSavedBeforeDelivery},
		{c.checkSingleStream, c.checkCreations, c.checkRequestsAfterDeletion},
		{c.checkPauses, c.checkRebuilds},
		{c.checkSingleOwner},
		{c.checkExplicitErrors, c.checkRequestsAfterFailure},
		{c.checkReplicationLoad},
	} {
		c.promise = index + 1
		for _, check := range checks {
			check()
		}
	}
	return c.violations
}

// listBuddies returns the followers in record without the standby.
func (c *checker) listBuddies(record *Record) []wire.MemberID {
	if len(record.Buddies) > 1 && !c.buddyRoles[followerKey{epochKey{record.UID, record.Epoch}, record.Buddies[1]}] {
		return record.Buddies[:1]
	}
	return record.Buddies
}

// getLimits returns the limits that apply to one session.
func (c *checker) getLimits(sessionID string) Limits {
	limits := c.limits
	if limits.OnlyIfAllMembersFail && !c.allMembersFailed[sessionID] {
		limits.ErrorCodes = nil
	}
	if limits.OnlyIfAllMembersFail && !c.allBuddiesFailed[sessionID] {
		limits.ExtraPause, limits.ExtraResponseTime = 0, 0
	}
	return limits
}

func (c *checker) reportf(sessionID, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{c.promise, sessionID, fmt.Sprintf(format, arguments...)})
}
