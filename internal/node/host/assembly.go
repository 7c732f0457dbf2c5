package host

import (
	"math/rand/v2"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/background"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/health"
	"github.com/caldera-inference/tandem/internal/node/intake"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/session"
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
	"github.com/caldera-inference/tandem/internal/protocol/forward"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
)

// New returns a Host without sessions. config must be valid.
func New(config nodeconfig.Config, environment Environment) *Host {
	settings := nodeconfig.NewSettings(config)
	info, self, now := &settings.Engine, &settings.Self, &clock.Time{}
	hintIndex := prefix.NewIndex()
	blocks := blockindex.New(info.TokensPerBlock, environment.ReleaseBlock)
	disk := diskcache.New(settings.DiskBytes, info.BlockSize, blocks, environment)
	scheduler := generation.NewScheduler(generation.Config{
		Engine: *info, TokenRate: settings.TokenRate, MaxStreams: settings.MaxStreams, ImportRate: float64(settings.RestoreRate),
	})
	n := &session.Services{
		Settings: settings, Now: now, Stats: sessionstats.New(), Pacer: background.NewPacer(),
		Random:    rand.New(rand.NewPCG(settings.Seed, uint64(self.ID))),
		Retention: retention.NewNodeView(settings.IdleTimeout),
		Recorder:  &telemetry.Recorder{Report: environment.Report},
		Ledger:    admission.NewLedger(computeCapacity(settings, blocks, scheduler, placement.PeerSet{SurvivorShare: 1, MemoryShare: 1})),
		Scheduler: scheduler,
		Health:    health.NewMonitor(settings.BuddyCount, environment.Report),
	}
	sessions := &sessionTable{Table: sessiontable.New[*session.Session](n.Pacer, n.HasCapacity)}
	n.Sessions = sessions.Table
	dispatcher := &dispatcher{services: n, sessions: sessions, hintIndex: hintIndex}
	network := forward.NewNodeNetwork(self.ID, environment)
	n.Peers = peers.NewTable(self, settings.SuspectTimeout, meteredNetwork{network, n}, dispatcher)
	network.SetReceiver(n.Peers)
	n.Directory = directoryclient.New(environment, n.Peers)
	n.Hints = prefix.NewPublisher(self, hintIndex, n.Peers, sessions, settings.GetResidentTimeout())
	n.Waitlist = waitlist.New(now, n.Peers, n.Stats.CountTenantStreams)
	n.Storage = storage.NewClient(settings, now, environment)
	n.Memory = memory.NewManager(settings, blocks, disk, n.Ledger, sessions.visitActiveBlocks)
	n.Copier = copier.New(copier.Services{
		Settings: settings, Now: now, Peers: n.Peers, Index: blocks, Counters: &n.Recorder.Counters, Network: environment, FindCopy: sessions.findCopy,
	})
	n.Planner = planner.New(planner.Config{
		Self: *self, BuddyCount: settings.BuddyCount, Ledger: n.Ledger, Random: n.Random, DescribeNode: n.Peers.DescribeNode,
		BudgetBlocks: settings.GetLinkBudget() / float64(info.BlockSize), MemoryBlocks: settings.CountFittingBlocks(settings.MemoryBytes),
	})

	dispatcher.intake = intake.NewQueue(now, n.Peers, environment)
	n.Calls = &call.Services{Settings: settings, Sender: n.Peers, Scheduler: n.Scheduler, Ledger: n.Ledger, QueueJob: dispatcher.intake.QueueJob, Random: n.Random, Report: environment.Report}
	n.Followers = &follower.Services{Settings: settings, Sender: n.Peers}
	n.Movers = &mover.Services{Settings: settings, Now: now, Peers: n.Peers, Planner: n.Planner, Ledger: n.Ledger, Health: n.Health, Totals: n.Stats.GetTotals(), Pacer: n.Pacer}
	n.Proposers = &proposer.Services{Settings: settings, Now: now, Peers: n.Peers, Planner: n.Planner}
	n.Runners = &runner.Services{Settings: settings, Now: now, Scheduler: n.Scheduler, Index: blocks, Engine: environment, FindBlocks: sessions.findBlocks}
	n.Trackers = &tracker.Services{Settings: settings, Now: now, Peers: n.Peers, Planner: n.Planner, Pacer: n.Pacer, Ledger: n.Ledger, ProtectionDelay: &n.Recorder.ProtectionDelay}
	return &Host{services: n, network: network, sessions: sessions, dispatcher: dispatcher, blocks: blocks, disk: disk, restartEngine: environment.RestartEngine}
}

func computeCapacity(settings *nodeconfig.Settings, blocks *blockindex.Index, scheduler *generation.Scheduler, peerSet placement.PeerSet) admission.Capacity {
	capacity := admission.NewCapacity(settings, &peerSet)
	capacity.GetRates = scheduler.GetRates
	capacity.CountPinnedBlocks = func() int { return blocks.GetTotals().Pinned }
	capacity.CountRepeatedBlocks = func() int { return blocks.GetTotals().Repeated }
	return capacity
}
