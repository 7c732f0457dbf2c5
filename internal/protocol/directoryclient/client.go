// Package directoryclient is a node's access to the directory, which decides each epoch. It
// matches results to requests, tracks the node's registration, and forwards reads and
// swaps through a peer while the node cannot reach the directory itself.
package directoryclient

import (
	"errors"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// renewalTimeout allows a renewal of the registration to wait for an election.
	renewalTimeout = wire.RenewalInterval + wire.MaxElectionDuration
	// forwardTimeout exceeds the longest directory request by a round trip.
	forwardTimeout = 2200 * time.Millisecond
)

// MaxUnregisteredDuration ends before membership.ReturnTimeout, even if two clocks differ by 5%.
const MaxUnregisteredDuration = membership.ReturnTimeout * 9 / 10

var errForwardTimeout = errors.New("a forwarded directory request got no answer")

// Directory starts requests. Each has exactly one result, for Client.HandleResult.
type Directory interface {
	CallDirectory(request wire.DirectoryRequest)
}

// Call describes a request in progress.
type Call struct {
	UID       wire.UID
	StartedAt clock.Running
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

// Client is not safe for concurrent use.
type Client struct {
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

// New returns a Client of a node that is not registered.
func New(directory Directory, sender wire.Sender) *Client {
	return &Client{directory: directory, sender: sender, calls: map[uint64]Call{}, served: map[uint64]forward{}}
}

// SetRegistration records a registration or its renewal, or with 0 its end.
func (c *Client) SetRegistration(now clock.Running, registration wire.Registration, validUntil clock.Monotonic) {
	c.registration = registration
	if registration != 0 {
		c.validUntil = validUntil
	}
	c.connectedUntil = now.Add(renewalTimeout)
}

// GetRegistration returns the node's latest registration, or 0.
func (c *Client) GetRegistration() wire.Registration { return c.registration }

// IsRegisteredAs reports whether registration is certain to be valid at now.
func (c *Client) IsRegisteredAs(now clock.Monotonic, registration wire.Registration) bool {
	return registration != 0 && registration == c.registration && now < c.validUntil
}

// MayCountAsEnded reports whether the node has had no registration for so long that other members can soon
// declare its sessions lost (rule 13). It must then release no event, because their IDs can get new sessions.
func (c *Client) MayCountAsEnded(now clock.Monotonic) bool {
	return c.validUntil != 0 && now.Sub(c.validUntil) >= MaxUnregisteredDuration
}

// IsConnected reports whether the node is registered and the directory answers it.
func (c *Client) IsConnected(now clock.Running) bool {
	return c.registration != 0 && now < c.connectedUntil
}

// StartCall starts request and returns its ID. Unless relay is 0, that peer performs a
// read or a swap, which is as safe as a slow path to the directory.
func (c *Client) StartCall(now clock.Running, request wire.DirectoryRequest, call Call, relay wire.MemberID) uint64 {
	c.lastID++
	request.ID = c.lastID
	call.Registration = c.registration
	call.StartedAt = now
	c.calls[request.ID] = call
	if call.IsProbe && relay == 0 {
		c.probeIDs = append(c.probeIDs, request.ID)
		if len(c.probeIDs) > 1 {
			return request.ID
		}
	}
	if relay == 0 || request.Action == wire.DirectoryCreate {
		c.directory.CallDirectory(request)
		return request.ID
	}
	c.sent = append(c.sent, forward{relay, request.ID, now.Add(forwardTimeout)})
	c.sender.Send(relay, &wire.DirectoryForward{
		ID: request.ID, Action: request.Action, Key: request.Key, Version: request.Version, Base: request.Base,
		Next: request.Next, Registration: request.Registration, Urgent: request.Urgent, Known: request.Known,
	})
	return request.ID
}

// HandleResult takes a result from the Directory, and reports whether it is the node's own.
func (c *Client) HandleResult(now clock.Running, result *wire.DirectoryResult) bool {
	if result.Err == nil {
		c.connectedUntil = now.Add(renewalTimeout)
		c.lastIDAtAnswer = c.lastID
	} else if !result.Refused && result.ID > c.lastIDAtAnswer {
		c.connectedUntil = 0
	}
	origin, isServed := c.served[result.ID]
	if !isServed {
		return true
	}
	delete(c.served, result.ID)
	answer := wire.DirectoryAnswer{
		ID: origin.id, Refused: result.Refused, Record: result.Record, Version: result.Version, RegistrationEnded: result.RegistrationEnded,
		ResetAge: result.ResetAge,
	}
	if result.Err != nil {
		answer.Error = result.Err.Error()
	}
	c.sender.Send(origin.peer, &answer)
	return false
}

// TakeCall ends the call with id, and reports whether it was in progress.
func (c *Client) TakeCall(id uint64) (Call, bool) {
	call, exists := c.calls[id]
	delete(c.calls, id)
	return call, exists
}

// TakeSharingProbes returns the IDs of the other calls that end with the request with id.
func (c *Client) TakeSharingProbes(id uint64) (ids []uint64) {
	if len(c.probeIDs) > 0 && c.probeIDs[0] == id {
		ids = c.probeIDs[1:]
		c.probeIDs = nil
	}
	return ids
}

// HandleForward performs a peer's read or swap.
func (c *Client) HandleForward(from wire.MemberID, message *wire.DirectoryForward) {
	if message.Action != wire.DirectoryRead && message.Action != wire.DirectorySwap {
		return
	}
	c.lastID++
	c.served[c.lastID] = forward{peer: from, id: message.ID}
	c.directory.CallDirectory(wire.DirectoryRequest{
		ID: c.lastID, Action: message.Action, Key: message.Key, Version: message.Version, Base: message.Base,
		Next: message.Next, Registration: message.Registration, Urgent: message.Urgent, Known: message.Known,
	})
}

// HandleAnswer returns the result in answer, if from was asked for it.
func (c *Client) HandleAnswer(from wire.MemberID, answer *wire.DirectoryAnswer) (wire.DirectoryResult, bool) {
	index := slices.IndexFunc(c.sent, func(sent forward) bool { return sent.peer == from && sent.id == answer.ID })
	if index < 0 {
		return wire.DirectoryResult{}, false
	}
	c.sent = slices.Delete(c.sent, index, index+1)
	result := wire.DirectoryResult{
		ID: answer.ID, Refused: answer.Refused, Record: answer.Record, Version: answer.Version, RegistrationEnded: answer.RegistrationEnded,
		ResetAge: answer.ResetAge,
	}
	if answer.Error != "" {
		result.Err = errors.New(answer.Error)
	}
	return result, true
}

// ExpireForwards returns a failed result for each forwarded request that has timed out.
func (c *Client) ExpireForwards(now clock.Running) (results []wire.DirectoryResult) {
	for len(c.sent) > 0 && now >= c.sent[0].expiresAt {
		results = append(results, wire.DirectoryResult{ID: c.sent[0].id, Err: errForwardTimeout})
		c.sent = c.sent[1:]
	}
	return results
}
