// Package arbiter is a node's access to the directory, which decides each epoch. It
// matches results to requests, tracks the node's registration, and forwards reads and
// swaps through a peer while the node cannot reach the directory itself.
package arbiter

import (
	"errors"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// renewalTimeout is three renewal intervals of a registration.
	renewalTimeout = 1500 * time.Millisecond
	// forwardTimeout exceeds the longest directory request by a round trip.
	forwardTimeout = 2200 * time.Millisecond
)

var errForwardTimeout = errors.New("a forwarded directory request got no answer")

// Directory starts requests. Each has exactly one result, for Arbiter.HandleResult.
type Directory interface {
	CallDirectory(request wire.DirectoryRequest)
}

// Call describes a request in progress.
type Call struct {
	UID wire.UID
	// KnownEpoch and Registration were the session's and the node's at the start.
	KnownEpoch   uint64
	Registration wire.Registration
	// IsProbe marks a read that only has to show that the directory answers. All probes
	// share the request of the one in progress.
	IsProbe bool
}

// forward is a request that one node has passed to another.
type forward struct {
	peer      wire.MemberID
	id        uint64
	expiresAt clock.Running
}

// Arbiter is not safe for concurrent use.
type Arbiter struct {
	directory Directory
	sender    wire.Sender
	lastID    uint64
	calls     map[uint64]Call
	// sent lists the requests that peers perform for the node, oldest first, and served
	// those that it performs for peers, by its own request ID.
	sent   []forward
	served map[uint64]forward
	// probeIDs lists the probes in progress. Only the first has a request.
	probeIDs []uint64

	registration wire.Registration
	validUntil   clock.Monotonic
	// connectedUntil is reset by a failed request, unless the directory has answered
	// another one meanwhile: the request's ID is then at most lastIDAtAnswer.
	connectedUntil clock.Running
	lastIDAtAnswer uint64
}

// New returns an Arbiter of a node that is not registered.
func New(directory Directory, sender wire.Sender) *Arbiter {
	return &Arbiter{directory: directory, sender: sender, calls: map[uint64]Call{}, served: map[uint64]forward{}}
}

// SetRegistration records a registration or its renewal, or with 0 its end.
func (a *Arbiter) SetRegistration(now clock.Running, registration wire.Registration, validUntil clock.Monotonic) {
	a.registration = registration
	a.validUntil = validUntil
	a.connectedUntil = now.Add(renewalTimeout)
}

// GetRegistration returns the node's latest registration, or 0.
func (a *Arbiter) GetRegistration() wire.Registration { return a.registration }

// IsRegisteredAs reports whether registration is certain to be valid at now.
func (a *Arbiter) IsRegisteredAs(now clock.Monotonic, registration wire.Registration) bool {
	return registration != 0 && registration == a.registration && now < a.validUntil
}

// IsConnected reports whether the node is registered and the directory answers it.
func (a *Arbiter) IsConnected(now clock.Running) bool {
	return a.registration != 0 && now < a.connectedUntil
}

// StartCall starts request and returns its ID. Unless relay is 0, that peer performs a
// read or a swap, which is as safe as a slow path to the directory.
func (a *Arbiter) StartCall(now clock.Running, request wire.DirectoryRequest, call Call, relay wire.MemberID) uint64 {
	a.lastID++
	request.ID = a.lastID
	call.Registration = a.registration
	a.calls[request.ID] = call
	if call.IsProbe && relay == 0 {
		a.probeIDs = append(a.probeIDs, request.ID)
		if len(a.probeIDs) > 1 {
			return request.ID
		}
	}
	if relay == 0 || request.Action == wire.DirectoryCreate {
		a.directory.CallDirectory(request)
		return request.ID
	}
	a.sent = append(a.sent, forward{relay, request.ID, now.Add(forwardTimeout)})
	a.sender.Send(relay, &wire.DirectoryForward{
		ID: request.ID, Action: request.Action, Key: request.Key, Version: request.Version, Base: request.Base,
		Next: request.Next, Registration: request.Registration, Urgent: request.Urgent,
	})
	return request.ID
}

// HandleResult takes a result from the Directory, and reports whether it is the node's own.
func (a *Arbiter) HandleResult(now clock.Running, result *wire.DirectoryResult) bool {
	if result.Err == nil {
		a.connectedUntil = now.Add(renewalTimeout)
		a.lastIDAtAnswer = a.lastID
	} else if !result.Refused && result.ID > a.lastIDAtAnswer {
		a.connectedUntil = 0
	}
	origin, isServed := a.served[result.ID]
	if !isServed {
		return true
	}
	delete(a.served, result.ID)
	answer := wire.DirectoryAnswer{
		ID: origin.id, Refused: result.Refused, Record: result.Record, Version: result.Version, RegistrationEnded: result.RegistrationEnded,
	}
	if result.Err != nil {
		answer.Error = result.Err.Error()
	}
	a.sender.Send(origin.peer, &answer)
	return false
}

// TakeCall ends the call with id, and reports whether it was in progress.
func (a *Arbiter) TakeCall(id uint64) (Call, bool) {
	call, exists := a.calls[id]
	delete(a.calls, id)
	return call, exists
}

// TakeSharingProbes returns the IDs of the other calls that end with the request with id.
func (a *Arbiter) TakeSharingProbes(id uint64) (ids []uint64) {
	if len(a.probeIDs) > 0 && a.probeIDs[0] == id {
		ids = a.probeIDs[1:]
		a.probeIDs = nil
	}
	return ids
}

// HandleForward performs a peer's read or swap.
func (a *Arbiter) HandleForward(from wire.MemberID, message *wire.DirectoryForward) {
	if message.Action != wire.DirectoryRead && message.Action != wire.DirectorySwap {
		return
	}
	a.lastID++
	a.served[a.lastID] = forward{peer: from, id: message.ID}
	a.directory.CallDirectory(wire.DirectoryRequest{
		ID: a.lastID, Action: message.Action, Key: message.Key, Version: message.Version, Base: message.Base,
		Next: message.Next, Registration: message.Registration, Urgent: message.Urgent,
	})
}

// HandleAnswer returns the result in answer, if from was asked for it.
func (a *Arbiter) HandleAnswer(from wire.MemberID, answer *wire.DirectoryAnswer) (wire.DirectoryResult, bool) {
	index := slices.IndexFunc(a.sent, func(sent forward) bool { return sent.peer == from && sent.id == answer.ID })
	if index < 0 {
		return wire.DirectoryResult{}, false
	}
	a.sent = slices.Delete(a.sent, index, index+1)
	result := wire.DirectoryResult{
		ID: answer.ID, Refused: answer.Refused, Record: answer.Record, Version: answer.Version, RegistrationEnded: answer.RegistrationEnded,
	}
	if answer.Error != "" {
		result.Err = errors.New(answer.Error)
	}
	return result, true
}

// ExpireForwards returns a failed result for each forwarded request that has timed out.
func (a *Arbiter) ExpireForwards(now clock.Running) (results []wire.DirectoryResult) {
	for len(a.sent) > 0 && now >= a.sent[0].expiresAt {
		results = append(results, wire.DirectoryResult{ID: a.sent[0].id, Err: errForwardTimeout})
		a.sent = a.sent[1:]
	}
	return results
}
