// Package proposer decides what a node proposes as a session's next record. It builds each
// kind of reconfig.Change, and selects and replaces its candidates.
package proposer

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// protectionTimeout is how long a session waits for a buddy before it fails.
	protectionTimeout = 2 * time.Second
	// maxRejections bounds the round trips before a creation is refused, or a third voter is omitted.
	maxRejections = 4
	// tailSize is the end of a running turn's log that its failover's Prepare carries. A
	// candidate that lacks more than that costs another round trip.
	tailSize = 512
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
	// addsStandby reports that each attempt includes a third voter, if there is one.
	addsStandby    bool
	isolationCheck isolationCheck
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
		Next: wire.Record{Owner: services.Settings.Self.ID}, Registration: registration, Priority: wire.AdmissionNew, Tier: request.Tier,
		Checkpoint: wire.Checkpoint{Length: length, State: request.State}, TransferPriority: wire.TransferLog,
	}
	if request.IsRestore {
		prepare.Checkpoint.Turn.FirstUnbilledTurn = uint32(base.Log.CountTurns() + 1)
	} else if request.Confirms {
		prepare.Checkpoint.Turn.Claim = wire.ClaimPending // the buddy may take over before the first Append
	}
	if length <= services.Settings.Budget.PushBytes {
		prepare.Entries = base.Log.ReadRange(0, length)
	}
	p := newProposer(services, base, reconfig.KindCreation, prepare)
	p.search.Holders, p.search.PausesFlex = holders, request.Tier != wire.TierFlex
	p.addsStandby = true
	return p
}

// Failover describes the loss of a member.
type Failover struct {
	Failed *peers.Peer
	// Spare is that of wire.Follow.
	Spare wire.MemberID
	// Checkpoint covers every committed entry.
	Checkpoint *wire.Checkpoint
	// CommittedLength is a length of the log that every voter has.
	CommittedLength int
	// IsUrgent reports that a client is waiting.
	IsUrgent bool
}

// NewFailover proposes the node as the owner, without the failed member. A client waits for a new
// member only if no other is left. If none waits, a third voter joins at once, which saves a swap.
func NewFailover(services *Services, base Base, failover Failover) Proposer {
	self, failed, length := services.Settings.Self.ID, failover.Failed, failover.Checkpoint.Length
	prepare := wire.Prepare{Next: wire.Record{Owner: self}, Priority: wire.AdmissionRepair, TransferPriority: wire.TransferLog}
	prepare.Checkpoint.CopyFrom(failover.Checkpoint)
	if failover.IsUrgent {
		start := max(length-tailSize, 0)
		if len(base.Record.Buddies) > 1 { // The whole tails of a rack's failovers would fill a slow host's queue.
			start = min(max(start, failover.CommittedLength), length)
		}
		prepare.Entries = base.Log.ReadRange(start, length)
		prepare.TransferPriority = wire.TransferTail
	}
	p := newProposer(services, base, reconfig.KindFailover, prepare)
	p.Cause = getFailoverCause(services, &base.Record, failed)
	p.addsStandby = !failover.IsUrgent
	p.SkipsRead = failed.IsRefused()
	p.Failed = failed.Member
	p.FailedAt = services.Now.Monotonic.Add(-failed.GetSilence())
	p.search = planner.Search{
		Priority: prepare.Priority, Requirement: p.search.Requirement, Buddies: wire.RemoveMember(base.Record.Buddies, self),
		Excluded: []wire.MemberID{failed.ID}, Holders: []wire.MemberID{failover.Spare}, FailedRack: failed.Member.Rack,
		IsCopyCostly:      failover.IsUrgent && length > services.Settings.Budget.PushBytes,
		AllowsOtherEngine: !services.Settings.HoldUntilCopied || (!base.Log.IsRunning() && length == base.Log.GetLength()),
	}
	return p
}

func getFailoverCause(services *Services, record *wire.Record, failed *peers.Peer) telemetry.Cause {
	crashed, silent := telemetry.CauseStandbyCrashed, telemetry.CauseStandbySilent
	if failed.ID == record.Owner {
		crashed, silent = telemetry.CauseOwnerCrashed, telemetry.CauseOwnerSilent
	} else if slices.Index(record.Buddies, failed.ID) < record.CountBuddies(services.Settings.BuddyCount) {
		crashed, silent = telemetry.CauseBuddyCrashed, telemetry.CauseBuddySilent
	}
	if failed.IsRefused() {
		return crashed
	}
	return silent
}

// NewMove proposes the record that completes move, with buddies, and sends the prepares.
func NewMove(services *Services, base Base, move planner.Move, buddies []wire.MemberID) Proposer {
	next := wire.Record{Owner: services.Settings.Self.ID}
	if move.IsHandover {
		next.Owner = move.Target
	}
	p := newProposer(services, base, reconfig.KindMove, wire.Prepare{Next: next, Priority: move.Priority, Cause: string(move.Reason)})
	p.proposeBuddies(buddies)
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
	p.StartAttempt(p.services.lastAttempt, buddies)
}

// IsSealing reports whether the change stops the session. A deletion lets it continue until
// the directory is known to answer.
func (p *Proposer) IsSealing() bool {
	return p.Kind != reconfig.KindMove && (p.Kind != reconfig.KindDeletion || !p.CanAbandon())
}

// GetShortage returns the resource for whose lack the Proposer has found no candidate.
func (p *Proposer) GetShortage() wire.Resource { return cmp.Or(p.search.Shortage, wire.ResourceBuddy) }
