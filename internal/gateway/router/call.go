package router

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Call is one client request in progress.
type Call struct {
	id      uint64
	handler Handler
	route   *route // nil once the call has ended
	// target has the request; it is nil while the request waits to be sent.
	target *node
	// request is nil once the handler has a successful reply. The call is then a read after cursor.
	request *pendingRequest
	// hint, if set, is published at the next event.
	hint *pendingHint
	// sentHints must arrive before the done event is delivered.
	sentHints []sentHint

	// cursor is the ID of the last delivered event.
	cursor      uint64
	eventEpoch  uint64
	deliveredAt clock.Monotonic
	// lastGap preceded the last event, and isStalled reports that the current gap was reported.
	lastGap   time.Duration
	isStalled bool
	// isFlex reports a turn that its owner may pause, so that no gap is reported.
	isFlex bool

	// attached reports that target has sent a successful reply.
	attached, paused bool
	// isPoll is the request's wire.Request.IsPoll.
	isPoll bool
	// isBulk is the argument of the last Router.Resume.
	isBulk bool
	// checked reports that a directory read issued after the start has answered.
	checked bool
	// isVerifying reports that the call waits for such a read because of an unverified
	// reply, and isUnverifiable that the read has failed (rule 17).
	isVerifying, isUnverifiable bool
	// isUnstored reports that the call has started a turn that expires without a reader.
	isUnstored bool
	// isEvictable reports that the call's session is in the store, and so leaves its nodes without a reader.
	isEvictable bool
	// isUnconfirmed reports that the call's turn has a source, and that its owner is not known to have
	// the confirmation. Without that the turn expires even if it is stored.
	isUnconfirmed bool
	// keyedNonce is the Nonce of an accepted request for a session with a derived key. The reads that repeat
	// the call have it too, so that the owner does not count them as another reader.
	keyedNonce uint64
	// turnDigest is the result of computeTurnDigest, and hasFailedEngine reports that it has had a failingTurn.
	turnDigest      uint64
	hasFailedEngine bool
	// confirmedAt is the latest time at which the owner is known to have had the call as a reader,
	// or a lower bound of that.
	confirmedAt clock.Monotonic
	// waitingSince is 0 while the call is attached to a node that answers.
	waitingSince, retryAt clock.Running
	// isWithheld reports that overloadLimiter lists the call.
	isWithheld bool

	// permit is set while target has been asked to create the session. The call
	// waits until the directory has revoked withdrawnPermit.
	permit, withdrawnPermit uint64
}

// pendingRequest is the part of a Call that a stream does not retain.
type pendingRequest struct {
	wire.Request
	// tried lists the nodes that have refused the create, and refusal is the last one's answer.
	tried   []wire.MemberID
	refusal *wire.Reply
	// firstShortageAt is the time of the first refusal for lack of capacity, or 0.
	firstShortageAt clock.Running
	// busyHolderCount further nodes have refused it only for its LoadLimit.
	busyHolderCount int
	lookup          lookup
	continuation    continuation
	rendering       rendering
	// onSearchEnd is set if the call only looks up prefixes.
	onSearchEnd func(*prefix.Search)
}

func (c *Call) isAccepted() bool { return c.request == nil }

func (c *Call) getOperation() wire.Operation {
	if c.isAccepted() {
		return wire.OperationRead
	}
	return c.request.Operation
}

// mayHaveExpired reports whether the owner may have removed the call's turn for lack of a reader. Its
// absence then proves no deletion by a client.
func (c *Call) mayHaveExpired(now clock.Monotonic) bool {
	return (c.isUnstored || c.isUnconfirmed) && now.Sub(c.confirmedAt) >= wire.MinReaderWait
}

// recordOwnerEcho advances confirmedAt to echo unless the turn may have expired before that. Only a reply
// or an event then proves that the owner still has the call.
func (c *Call) recordOwnerEcho(echo clock.Monotonic) {
	if !c.mayHaveExpired(echo) {
		c.confirmedAt = max(c.confirmedAt, echo)
	}
}

// needsPlacement reports whether the call goes to any node while its key has no session.
func (c *Call) needsPlacement() bool {
	return (c.getOperation() == wire.OperationCreate && c.getBoundUID() == 0) || c.getOperation() == wire.OperationCount
}

// isUnresolvedCancel reports whether the call must first learn which turn runs.
// A cancel that names no turn cannot be repeated: it could end the next one.
func (c *Call) isUnresolvedCancel() bool {
	return c.getOperation() == wire.OperationCancel && !c.request.HasAfter
}

func (c *Call) sendFlow(action wire.FlowAction) {
	if c.attached {
		c.target.Send(&wire.Flow{CallID: c.id, Action: action, After: c.cursor, UID: c.route.record.UID, IsBulk: c.isBulk})
	}
}
