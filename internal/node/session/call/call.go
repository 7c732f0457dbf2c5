// Package call interprets a gateway's request against a session's log. It finds or builds the
// request's turn, applies the limits of size and quota, and composes the reply. It changes
// no session.
package call

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Services are the modules of the node that its calls use.
type Services struct {
	Settings  *nodeconfig.Settings
	Sender    wire.Sender
	Scheduler *generation.Scheduler
	Ledger    *admission.Ledger
	Random    *rand.Rand
	Report    func(telemetry.Event)
	// QueueJob runs job in the background, or else refuses c.
	QueueJob func(c *Call, job *RenderJob)
	// IsUsageQueueFull reports that the node could not keep the usage record of a further turn.
	IsUsageQueueFull bool
	// usesKeyedIDs is set by SetMembers.
	usesKeyedIDs bool

	replies replyLedger
}

// Call is a request in progress.
type Call struct {
	Gateway wire.MemberID
	Request *wire.Request

	services *Services
	// digest caches the result of getDigest.
	digest   uint64
	rendered *RenderJob
	// shortage is the argument of RecordRefusal.
	shortage wire.Resource
	// addedBytes is the call's change to its session's wire.Charge.
	addedBytes int64
}

// New returns the Call for request, which it retains.
func New(services *Services, gateway wire.MemberID, request *wire.Request) *Call {
	c := &Call{Gateway: gateway, Request: request, services: services}
	if request.Operation == wire.OperationCreate {
		request.After = 0
	}
	if len(request.State) > services.Settings.Engine.StateSize {
		request.State = nil // it is that of another engine
	}
	return c
}

// GetTenant returns the name of the tenant whose request it is.
func (c *Call) GetTenant() string {
	name, _ := tenant.SplitKey(c.Request.Key)
	return name
}

// getDigest identifies a request that starts a turn. It covers the fields in which a repeated
// request must equal the original, so its first call needs the payload.
func (c *Call) getDigest() uint64 {
	if c.digest != 0 {
		return c.digest
	}
	request := c.Request
	fields := fmt.Appendf(nil, "%d %q %d %d", request.MaxTokens, request.Stop, request.Nonce, xxh3.Hash(request.Parameters))
	if request.Operation != wire.OperationTurn {
		fields = fmt.Appendf(fields, " %q %d %t", request.Model, request.Seed, c.needsRandomSeed())
	}
	c.digest = xxh3.HashSeed(request.Input, xxh3.Hash(fields))
	return c.digest
}

// needsRandomSeed reports whether the request omits a seed that has no default.
func (c *Call) needsRandomSeed() bool {
	return !c.Request.HasSeed && !slices.Contains(c.services.Settings.Engine.EndlessModels, c.Request.Model)
}

// StartsTurn reports whether the call starts a turn, unless it is a repetition.
func (c *Call) StartsTurn() bool { return c.Request.Operation <= wire.OperationContinue }

// CreatesSession reports whether the call is a create whose session is not known to exist.
func (c *Call) CreatesSession() bool {
	return c.Request.Operation == wire.OperationCreate && c.Request.UID == 0
}

// FindTurn returns the turn of log to which the call refers, or else a refusal. It returns
// neither if the call starts a new turn.
func (c *Call) FindTurn(log *sessionlog.Log) (*sessionlog.Turn, wire.Reply) {
	if c.StartsTurn() {
		return c.findRepeatedTurn(log)
	}
	return log.FindRequestedTurn(c.Request)
}

// repeatsTurn reports whether the call repeats the request that has started turn.
func (c *Call) repeatsTurn(log *sessionlog.Log, turn *sessionlog.Turn) bool {
	if c.Request.Operation == wire.OperationCreate && c.Request.CacheSalt != log.GetCacheSalt() {
		return false
	}
	if turn.Digest == c.getDigest() {
		return true
	}
	nonce := c.Request.GetKeyedNonce()
	return nonce != 0 && nonce == log.ReadRequest(turn).KeyedNonce
}

func (c *Call) findRepeatedTurn(log *sessionlog.Log) (*sessionlog.Turn, wire.Reply) {
	request := c.Request
	existing := log.FindTurn(request.After)
	if request.Operation == wire.OperationContinue {
		existing = log.FindTurnByDigest(c.getDigest())
	} else if existing.After != request.After {
		existing = nil
	}
	switch {
	case existing != nil && c.repeatsTurn(log, existing):
		if request.Operation == wire.OperationCreate && existing.IsErased && (log.HasStoredTurn() || (existing.Lifetime.IsStored() && request.Nonce != 0)) {
			return nil, formatRefusal(wire.CodeNotFound, "the response to this request was deleted")
		}
		return existing, wire.Reply{}
	case request.Operation == wire.OperationCreate:
		return nil, formatRefusal(wire.CodeConflict, "a session with this id was created by a different request")
	case request.Operation == wire.OperationTurn && !log.HasVisibleTurn():
		return nil, wire.Reply{Code: wire.CodeNotFound}
	case existing != nil:
		return nil, formatRefusal(wire.CodeConflict, "a different turn already follows event %d", request.After)
	case log.IsRunning():
		return nil, formatRefusal(wire.CodeConflict, "the turn after event %d is still running", log.GetLastTurn().After)
	case request.Operation == wire.OperationTurn && request.After != log.CountEvents():
		return nil, formatRefusal(wire.CodeConflict, "after is %d, but the last done event has ID %d", request.After, log.CountEvents())
	case request.PreviousDoneID != 0 && request.PreviousDoneID != log.CountEvents():
		return nil, formatRefusal(wire.CodeConflict, "another turn already follows event %d", request.PreviousDoneID)
	case request.Lifetime.IsStored() != (log.HasStoredTurn() || log.GetLastTurn().Lifetime.IsStored()):
		// A log is kept and charged as a whole, so a stored turn would retain an unstored one.
		return nil, formatRefusal(wire.CodeConflict, "stored and unstored turns cannot share a session")
	}
	return nil, wire.Reply{}
}
