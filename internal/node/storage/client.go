// Package storage decides what a node reads from and writes to the object store, and tracks the results.
// It performs no I/O and reads no clock: each request is a Job that the node's runtime runs.
//
// "Rule N" in a comment refers to the list in internal/README.md.
package storage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// WaitTimeout is how long a client waits for the store. It is below the time after which a gateway gives up.
	WaitTimeout = 5 * time.Second
	// The store counts as unavailable once no job has succeeded for outageDelay, and until none has failed for outageHold.
	outageDelay, outageHold = firstTimeout * 3 / 4, maxRetryDelay + maxTimeout
	// maxRestoreCount bounds the logs that are being read, which no ledger counts yet.
	maxRestoreCount = 32
	// probeInterval is below outageDelay, and GCS permits one write of a name in it.
	probeInterval = time.Second
	// progressInterval is well below the time for which a gateway waits for a reply.
	progressInterval = 2 * time.Second
)

// Device runs jobs.
type Device interface {
	// StartStoreJob calls job.Run in the background, and ends it after job.Timeout.
	StartStoreJob(job *Job)
}

// Client is the node's access to the store.
type Client struct {
	settings *nodeconfig.Settings
	now      *clock.Time
	device   Device

	isOn, isMissing, hasGatewayWithoutStore bool
	// exemptGateways have no store, like the node. Beside them, one with a store may still drain its streams.
	exemptGateways map[wire.MemberID]bool
	// isCopy and isDisputed are the arguments of SetCopy and SetDisputed.
	isCopy, isDisputed  bool
	jobCount            int
	probe               *Job
	probedAt, busySince clock.Running
	restores            []*Job
	// failingSince is the start of the first job that has failed since the last success, or 0. The last has ended at failedAt.
	failingSince, failedAt, succeededAt clock.Running
}

// NewClient returns a Client whose store is off. now is the time of the input that is being handled.
func NewClient(settings *nodeconfig.Settings, now *clock.Time, device Device) *Client {
	return &Client{settings: settings, now: now, device: device}
}

// SetMembers turns the store on once a gateway has the node's (rule S6), and reports whether it has done so now.
func (c *Client) SetMembers(members []*wire.Member) (hasTurnedOn bool) {
	store := c.settings.Self.Store
	hasStore := func(member *wire.Member) bool { return member.Kind == wire.KindGateway && member.Store != "" }
	isShared := slices.ContainsFunc(members, func(member *wire.Member) bool { return hasStore(member) && member.Store == store })
	// A first gateway's request can precede the node's view of that gateway.
	isUnanimous := store != "" && len(members) > 0 && !slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Store != store })
	hasTurnedOn = (isShared || isUnanimous) && !c.isOn
	c.isOn, c.isMissing = c.isOn || hasTurnedOn, !isShared && slices.ContainsFunc(members, hasStore)
	c.hasGatewayWithoutStore = slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Kind == wire.KindGateway && member.Store != store })
	c.exemptGateways = map[wire.MemberID]bool{}
	for _, member := range members {
		if member.Kind == wire.KindGateway && member.Store == "" && store == "" {
			c.exemptGateways[member.ID] = true
		}
	}
	return hasTurnedOn
}

// IsMissing reports whether all gateways promise a store that the node lacks.
func (c *Client) IsMissing() bool { return c.isMissing && len(c.exemptGateways) == 0 }

// IsMissingFor reports whether gateway may promise a store that the node lacks. The node must then confirm no stored turn
// to it (rule S6).
func (c *Client) IsMissingFor(gateway wire.MemberID) bool {
	return c.isMissing && !c.exemptGateways[gateway]
}

// IsUnavailableFor is IsUnavailable for a request of gateway.
func (c *Client) IsUnavailableFor(gateway wire.MemberID) bool {
	return c.IsUnavailable() && !c.exemptGateways[gateway]
}

// SetCopy records whether the node's store has only the name of the gateways' one, which makes it unavailable (rule S6).
func (c *Client) SetCopy(isCopy bool) { c.isCopy = isCopy }

// SetDisputed records whether a peer has a --store, and cannot use it.
func (c *Client) SetDisputed(isDisputed bool) { c.isDisputed = isDisputed }

// MayEvict reports whether an idle session may leave the nodes. A gateway without the store would then deny it. And
// while a peer cannot use the store, the peer's may be about to replace it, so only an eviction with isNecessary proceeds.
func (c *Client) MayEvict(isNecessary bool) bool {
	return !c.hasGatewayWithoutStore && (isNecessary || !c.isDisputed)
}

// IsOn reports whether the sessions with stored turns go to the store.
func (c *Client) IsOn() bool { return c.isOn }

// IsUnavailable reports whether a request that needs the store should be refused at once.
func (c *Client) IsUnavailable() bool {
	failingUntil := c.failedAt
	if c.jobCount > 0 { // A retry can hang for longer than a client waits.
		failingUntil = c.now.Running
	}
	return c.isMissing || c.isCopy || c.failingSince != 0 && failingUntil.Sub(c.failingSince) >= outageDelay && c.now.Running.Sub(c.failedAt) < outageHold
}

// NewUnavailableReply returns the answer to a call that needs the store while that is unavailable. record is that of its session, if any.
func (c *Client) NewUnavailableReply(record wire.Record) wire.Reply {
	reply := wire.Reply{Code: wire.CodeStoreUnavailable, Message: "the session store does not answer", Record: record}
	if c.isMissing {
		reply.Message = fmt.Sprintf("node %s lacks the gateways' --store, so it serves only requests that are not stored; restart it with that flag", c.settings.Self.Name)
	} else if c.isCopy {
		reply.Message = fmt.Sprintf("the --store of node %s shares no writes with the gateways', so it serves only requests that are not stored", c.settings.Self.Name)
	}
	return reply
}

// NewOpenEntry returns the entry that starts the chain of the session with uid. sequence is a wire.Request.StoreSequence.
func (c *Client) NewOpenEntry(uid wire.UID, sequence uint64) *wire.StoreEntry {
	return &wire.StoreEntry{
		Action: wire.StoreOpen, Sequence: max(sequence, 1), Base: max(sequence, 1), IsUnchecked: sequence == 0, UID: uid,
		Vocabulary: wire.GetVocabulary(c.settings.Engine.Fingerprint), IdleTimeout: c.settings.IdleTimeout, Store: c.settings.Self.Store,
	}
}

// StartRestore reads the session that restore names, or refuses it.
func (c *Client) StartRestore(restore *call.Call) {
	switch {
	case c.settings.Self.Store == "":
		restore.SendReply(wire.Reply{Code: wire.CodeNoCapacity, IsPermanent: true, Message: "the node has no --store"})
	case len(c.restores) >= maxRestoreCount:
		restore.SendReply(restore.RecordRefusal(wire.ResourceRequests))
	default:
		job := &Job{Restore: restore, Timeout: WaitTimeout, key: restore.Request.Key, tokensPerBlock: c.settings.GetTokensPerBlock(), reportedAt: c.now.Running}
		c.restores = append(c.restores, job)
		c.startJob(job)
	}
}

// RunTick extends the gateways' timeouts for restores, which end unless they have progress. After a failure, and beside
// a slow job, it also probes the store, so that an object that cannot be written is not taken for an outage.
func (c *Client) RunTick() {
	now := c.now.Running
	isInDoubt := c.failedAt != 0 && now.Sub(c.failedAt) < outageHold || c.jobCount > 0 && now.Sub(c.busySince) >= probeInterval
	if isInDoubt && c.probe == nil && now.Sub(max(c.succeededAt, c.probedAt)) >= probeInterval {
		c.probe, c.probedAt = &Job{Timeout: firstTimeout, probeKey: fmt.Sprintf("%snodes/%016x", objectstore.ProbePrefix, uint64(c.settings.Self.ID))}, now
		c.startJob(c.probe)
	}
	for _, job := range c.restores {
		if c.now.Running.Sub(job.reportedAt) >= progressInterval {
			job.reportedAt = c.now.Running
			job.Restore.SendProgress()
		}
	}
}

func (c *Client) startJob(job *Job) {
	if job.startedAt = c.now.Running; c.jobCount == 0 {
		c.busySince = job.startedAt
	}
	c.jobCount++
	c.device.StartStoreJob(job)
}

// CompleteJob must precede any other use of a job that has run.
func (c *Client) CompleteJob(job *Job) {
	c.jobCount--
	if job == c.probe {
		c.probe = nil
	}
	if job.Restore != nil {
		c.restores = slices.DeleteFunc(c.restores, func(other *Job) bool { return other == job })
	}
	if job.HasFailed() {
		if job.startedAt.Sub(c.failedAt) > outageHold {
			c.failingSince = 0 // That failure says nothing of this one.
		}
		c.failingSince, c.failedAt = cmp.Or(c.failingSince, max(job.startedAt, c.succeededAt)), c.now.Running
	} else {
		c.failingSince, c.succeededAt = 0, c.now.Running
	}
}
