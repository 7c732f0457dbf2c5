package session

import (
	"math/rand/v2"

	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/health"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session/call"
	"github.com/caldera-inference/tandem/internal/node/session/follower"
	"github.com/caldera-inference/tandem/internal/node/session/mover"
	"github.com/caldera-inference/tandem/internal/node/session/proposer"
	"github.com/caldera-inference/tandem/internal/node/session/runner"
	"github.com/caldera-inference/tandem/internal/node/session/tracker"
	"github.com/caldera-inference/tandem/internal/node/sessionstats"
	"github.com/caldera-inference/tandem/internal/node/sessiontable"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/node/waitlist"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/directoryclient"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxBackgroundJobs limits the background work in progress, in case it stops completing. A lower
// priority may use less, so that slow copies cannot block a higher one.
var maxBackgroundJobs = [...]int{
	sessiontable.WorkFirstLog: background.MaxWindow, sessiontable.WorkTurn: 32, sessiontable.WorkSecondLog: 24,
	sessiontable.WorkRepair: 16, sessiontable.WorkStandby: 8, sessiontable.WorkOptional: 4,
}

// Services are the modules of the node that its sessions use. Each owns its state.
type Services struct {
	Settings *nodeconfig.Settings
	// Now is the time of the input that is being handled.
	Now       *clock.Time
	Random    *rand.Rand
	Recorder  *telemetry.Recorder
	Sessions  *sessiontable.Table[*Session]
	Pacer     *background.Pacer
	Peers     *peers.Table
	Directory *directoryclient.Client
	Ledger    *admission.Ledger
	Planner   *planner.Planner
	Scheduler *generation.Scheduler
	Memory    *memory.Manager
	Copier    *copier.Copier
	Health    *health.Monitor
	Stats     *sessionstats.Counter
	Hints     *prefix.Publisher
	Storage   *storage.Client
	Waitlist  *waitlist.List
	Retention retention.NodeView

	// Each part of a session has access only to its own services.
	Calls     *call.Services
	Followers *follower.Services
	Movers    *mover.Services
	Proposers *proposer.Services
	Runners   *runner.Services
	Trackers  *tracker.Services

	// unflushed lists the owners with something to send or to grant.
	unflushed     []*owner
	step          stepGate
	flex          flexScheduler
	lastReserveID uint64
	scratch       wire.Events // keeps the token path free of allocations
}

// HasCapacity reports whether the node can start more background work.
func (n *Services) HasCapacity(work sessiontable.Work) bool {
	return n.Stats.GetTotals().BackgroundJobs < min(maxBackgroundJobs[work], n.Pacer.GetWindow()) && !n.Copier.IsSendCongested()
}

// FlushOwners is the end of the token path. It must follow each batch of inputs and reconciles, and
// again by the time that it returns.
func (n *Services) FlushOwners() clock.Monotonic {
	n.step.releaseDueStep(n.Now.Monotonic)
	for _, o := range n.unflushed {
		if o.session.owner == o {
			o.flush()
		}
	}
	clear(n.unflushed)
	n.unflushed = n.unflushed[:0]
	return n.step.deadline
}
