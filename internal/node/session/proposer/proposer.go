// Package proposer decides what a node proposes as a session's next record. It builds each
// kind of reconfig.Change, and selects and replaces its candidates.
package proposer

import (
	"cmp"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/replica"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// protectionTimeout is how long a session waits for a buddy before it fails.
	protectionTimeout = 2 * time.Second
	// sameRackDelay lets a member outside a rack with a lossy uplink take over first.
	sameRackDelay = time.Second
	// maxCreateRejections bounds the round trips before a creation is refused.
	maxCreateRejections = 4
	// tailSize is the end of a running turn's log that its failover's Prepare carries. A
	// standby that lacks more than that costs another round trip.
	tailSize = 2 * replica.MaxUnsentSize
)

// Services are the modules of the node that its proposers use.
type Services struct {
	Settings *nodeconfig.Settings
	Now      *clock.Time
	Peers    *peers.Table
	Planner  *planner.Planner

	lastAttempt uint64
}

// Base is the state of a session from which a change starts.
type Base struct {
	Key    string
	UID    wire.UID
	Record wire.Record
	Log    *sessionlog.Log
	Size   admission.Share
}

// Proposer extends a reconfig.Change by the choice of its candidates.
type Proposer struct {
	reconfig.Change
	// Cause is set for a failover or a move.
	Cause telemetry.Cause
	// Failed is the member that a failover replaces, last heard at FailedAt.
	Failed   *wire.Member
	FailedAt clock.Monotonic

	services *Services
	// others are the members of the current epoch, without the node.
	others []wire.MemberID
	// search selects the buddies of a creation or a failover.
	search planner.Search
	// fixedStandby, unless 0, is the standby of each attempt.
	fixedStandby wire.MemberID
	// refusers have refused for lack of memory for the log, since the search last ran out of candidates.
	refusers []wire.MemberID
}

func newProposer(services *Services, base Base, kind reconfig.Kind, prepare wire.Prepare) Proposer {
	self := services.Settings.Self.ID
	prepare.Key = base.Key
	prepare.Base = base.Record
	prepare.Next.UID = base.UID
	prepare.Next.Epoch = base.Record.Epoch + 1
	prepare.Next.Proposer = self
	return Proposer{
		Change: reconfig.NewChange(services.Now.Running, kind, prepare, services.Peers), Cause: telemetry.Cause(prepare.Cause),
		services: services, others: wire.RemoveMember(base.Record.ListMembers(), self),
		search: planner.Search{Priority: prepare.Priority, Blocks: base.Size.Blocks, Streams: base.Size.Streams, Requirement: base.Log.GetRequirement()},
	}
}

// NewCreation proposes epoch 1 (rule 11), from the engine state state. The buddy is
// preferably one of holders.
func NewCreation(services *Services, base Base, registration wire.Registration, request *wire.Request, holders []wire.MemberID) Proposer {
	length := base.Log.GetLength()
	prepare := wire.Prepare{
		Next: wire.Record{Owner: services.Settings.Self.ID}, Registration: registration, Priority: wire.AdmissionNew,
		Checkpoint: wire.Checkpoint{Length: length, State: request.State}, TransferPriority: wire.TransferLog,
	}
	if request.Confirms {
		prepare.Checkpoint.Turn.Claim = wire.ClaimPending // the buddy may take over before the first Append
	}
	if length <= services.Settings.Budget.PushBytes {
		prepare.Entries = base.Log.ReadRange(0, length)
	}
	p := newProposer(services, base, reconfig.KindCreation, prepare)
	p.search.Holders = holders
	return p
}

// Failover describes the loss of a member.
type Failover struct {
	// HasResigned reports that Failed has given up its role, as a standby without memory does.
	HasResigned bool
	Failed      *peers.Peer
	Standby     wire.MemberID
	// Checkpoint covers every committed entry.
	Checkpoint *wire.Checkpoint
	// IsUrgent reports that a client is waiting.
	IsUrgent bool
}

// NewFailover proposes the node as the owner, with a replacement for the failed member.
func NewFailover(services *Services, base Base, failover Failover) Proposer {
	self, failed, length := services.Settings.Self.ID, failover.Failed, failover.Checkpoint.Length
	prepare := wire.Prepare{Next: wire.Record{Owner: self}, Priority: wire.AdmissionRepair, TransferPriority: wire.TransferLog}
	prepare.Checkpoint.CopyFrom(failover.Checkpoint)
	if failover.IsUrgent {
		prepare.Entries = base.Log.ReadRange(max(length-tailSize, 0), length)
		prepare.TransferPriority = wire.TransferTail
	}
	p := newProposer(services, base, reconfig.KindFailover, prepare)
	p.Cause = getFailoverCause(&base.Record, &failover)
	p.SkipsRead = failed.IsRefused()
	p.Failed = failed.Member
	p.FailedAt = services.Now.Monotonic.Add(-failed.GetSilence())
	p.search = planner.Search{
		Priority: prepare.Priority, Requirement: p.search.Requirement, Buddies: wire.RemoveMember(base.Record.Buddies, self),
		Excluded: []wire.MemberID{failed.ID}, Holders: []wire.MemberID{failover.Standby}, FailedRack: failed.Member.Rack,
		IsCopyCostly:      failover.IsUrgent && length > services.Settings.Budget.PushBytes,
		AllowsOtherEngine: !services.Settings.HoldUntilCopied || (!base.Log.IsRunning() && length == base.Log.GetLength()),
	}
	return p
}

func getFailoverCause(record *wire.Record, failover *Failover) telemetry.Cause {
	failed := failover.Failed
	if failover.HasResigned && !record.HasMember(failed.ID) {
		return telemetry.CauseStandby // only a new epoch ends its vote, but it has not failed
	}
	crashed, silent := telemetry.CauseStandbyCrashed, telemetry.CauseStandbySilent
	if failed.ID == record.Owner {
		crashed, silent = telemetry.CauseOwnerCrashed, telemetry.CauseOwnerSilent
	} else if record.HasMember(failed.ID) {
		crashed, silent = telemetry.CauseBuddyCrashed, telemetry.CauseBuddySilent
	}
	if failed.IsRefused() {
		return crashed
	}
	return silent
}

// NewMove proposes the target of move, and sends the prepares.
func NewMove(services *Services, base Base, move planner.Move, standby wire.MemberID) Proposer {
	self, buddies := services.Settings.Self.ID, base.Record.Buddies
	next := wire.Record{Owner: self, Buddies: append(wire.RemoveMember(buddies, move.Replaced), move.Target)}
	if move.IsHandover {
		next = wire.Record{Owner: move.Target, Buddies: append(wire.RemoveMember(buddies, move.Target), self)}
	} else if !move.AddsBuddy() {
		next.Buddies = buddies
	}
	p := newProposer(services, base, reconfig.KindMove, wire.Prepare{Next: next, Priority: move.Priority, Cause: string(move.Reason)})
	p.search.Holders = []wire.MemberID{standby, move.Replaced}
	if !move.AddsBuddy() {
		p.fixedStandby = standby
	}
	p.proposeBuddies(next.Buddies)
	return p
}

// NewEnd proposes a record that ends the session with code (rule 13).
func NewEnd(services *Services, base Base, code wire.Code) Proposer {
	kind := reconfig.KindFailure
	if code == wire.CodeSessionDeleted {
		kind = reconfig.KindDeletion
	}
	p := newProposer(services, base, kind, wire.Prepare{Next: wire.Record{Failure: code}})
	if code == wire.CodeProtectionLost {
		p.Precondition = services.Peers.NewPrecondition(p.others)
		p.Precondition.AllNodes = services.Peers.ListRegisteredNodes()
	}
	p.proposeBuddies(nil)
	return p
}

func (p *Proposer) proposeBuddies(buddies []wire.MemberID) {
	p.services.lastAttempt++
	p.StartAttempt(p.services.lastAttempt, buddies, p.selectStandby(buddies))
}

// selectStandby names the next epoch's standby in advance, which saves a swap once the session is idle.
func (p *Proposer) selectStandby(buddies []wire.MemberID) wire.MemberID {
	if len(buddies) != 1 {
		return 0
	}
	if p.fixedStandby != 0 {
		return p.fixedStandby
	}
	others := wire.RemoveMember([]wire.MemberID{p.GetNext().Owner, buddies[0]}, p.services.Settings.Self.ID)
	search := planner.Search{Blocks: p.search.Blocks, Streams: p.search.Streams, Requirement: p.search.Requirement, Buddies: others, Excluded: p.search.Excluded, Holders: p.search.Holders}
	return p.services.Planner.SelectStandby(&search)
}

// IsSealing reports whether the change stops the session. A deletion lets it continue until
// the directory is known to answer.
func (p *Proposer) IsSealing() bool {
	return p.Kind != reconfig.KindMove && (p.Kind != reconfig.KindDeletion || !p.CanAbandon())
}

// ListHolders returns the candidates that the Proposer prefers.
func (p *Proposer) ListHolders() []wire.MemberID { return p.search.Holders }

// GetShortage returns the resource for whose lack the Proposer has found no candidate.
func (p *Proposer) GetShortage() wire.Resource { return cmp.Or(p.search.Shortage, wire.ResourceBuddy) }
