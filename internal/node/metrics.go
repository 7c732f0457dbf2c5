package node

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	pauseBuckets  = []float64{.01, .025, .05, .075, .1, .15, .2, .3, .5, 1, 2, 3, 5, 10, 30}
	repairBuckets = []float64{.05, .1, .25, .5, 1, 2.5, 5, 10, 15, 30, 60, 120, 300}
)

// isFailover maps the causes of a reconfiguration to whether they are faults.
var isFailover = map[telemetry.Cause]bool{
	telemetry.CauseOwnerCrashed:   true,
	telemetry.CauseOwnerSilent:    true,
	telemetry.CauseBuddyCrashed:   true,
	telemetry.CauseBuddySilent:    true,
	telemetry.CauseStandbyCrashed: true,
	telemetry.CauseStandbySilent:  true,
	telemetry.CauseStandby:        false,
	telemetry.CauseEngineStuck:    true,
	telemetry.CauseUnhealthy:      false,
	telemetry.CauseStore:          false,
	telemetry.CauseOverload:       false,
	telemetry.CauseDrain:          false,
	telemetry.CauseRebalance:      false,
	telemetry.CauseSameRack:       false,
	telemetry.CauseCompleteCopy:   false,
	telemetry.CauseEngineChange:   false,
}

// eventMetrics holds the metrics that are derived from telemetry.Event.
type eventMetrics struct {
	created, deleted, evicted, restored, droppedLogLines            prometheus.Counter
	failovers, peerFailovers, moves, failures, refusals, suspicions *prometheus.CounterVec
	reconfigurations                                                *prometheus.HistogramVec
	pauses, repairs                                                 prometheus.Observer
}

func newEventMetrics(registerer prometheus.Registerer) *eventMetrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	// statsCollector collects these through collectPeers.
	newPeerCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistograms := func(name, help string, buckets []float64, labels ...string) *prometheus.HistogramVec {
		return factory.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets}, labels)
	}
	m := &eventMetrics{
		created:         newCounters("tandem_node_sessions_created_total", "Sessions created with this node as owner.").With(nil),
		deleted:         newCounters("tandem_node_sessions_deleted_total", "Sessions that this node deleted.").With(nil),
		evicted:         newCounters("tandem_node_sessions_evicted_total", "Idle sessions that this node left to the store.").With(nil),
		restored:        newCounters("tandem_node_sessions_restored_total", "Sessions read from the store with this node as owner.").With(nil),
		droppedLogLines: newCounters("tandem_node_log_lines_dropped_total", "Events not logged because the log was too slow.").With(nil),
		failovers:       newCounters("tandem_node_failovers_total", "Reconfigurations that this node completed after a fault.", "cause"),
		peerFailovers:   newPeerCounters("tandem_node_peer_failovers_total", "Failovers by the name of the replaced node.", "cause", "peer"),
		moves:           newCounters("tandem_node_moves_total", "Planned reconfigurations that this node completed.", "cause"),
		failures:        newCounters("tandem_node_sessions_failed_total", "Sessions that this node ended with a final error.", "code"),
		refusals:        newCounters("tandem_node_refusals_total", "Requests refused, by exhausted resource.", "resource"),
		suspicions:      newPeerCounters("tandem_node_suspicions_total", "Times that this node suspected a peer.", "peer"),
		reconfigurations: newHistograms("tandem_node_reconfiguration_seconds",
			"Duration of reconfigurations: in total, including detection, and of the prepare and swap phases.", pauseBuckets, "phase"),
		pauses:  newHistograms("tandem_node_pause_seconds", "Time from a failed peer's last frame to the running turn's next token.", pauseBuckets).With(nil),
		repairs: newHistograms("tandem_node_repair_seconds", "Time until a session had full protection again.", repairBuckets).With(nil),
	}
	// A series must exist at zero for increase() to see its first event.
	for cause := range isFailover {
		m.getReconfigurationCounter(cause)
	}
	for _, code := range []wire.Code{wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed} {
		m.failures.WithLabelValues(string(code))
	}
	return m
}

// collectPeers sends the series by peer, with zeros for the peers in names. The failure of a
// peer is a single burst, which increase() would otherwise miss entirely.
func (m *eventMetrics) collectPeers(metrics chan<- prometheus.Metric, names []string) {
	for _, name := range names {
		m.suspicions.WithLabelValues(name)
		for cause, isFault := range isFailover {
			if isFault {
				m.peerFailovers.WithLabelValues(string(cause), name)
			}
		}
	}
	m.suspicions.Collect(metrics)
	m.peerFailovers.Collect(metrics)
}

func (m *eventMetrics) getReconfigurationCounter(cause telemetry.Cause) prometheus.Counter {
	if isFailover[cause] {
		return m.failovers.WithLabelValues(string(cause))
	}
	return m.moves.WithLabelValues(string(cause))
}

func (m *eventMetrics) observeEvent(event *telemetry.Event) {
	switch event.Kind {
	case telemetry.EventCreated:
		m.created.Inc()
	case telemetry.EventDeleted:
		m.deleted.Inc()
	case telemetry.EventEvicted:
		m.evicted.Inc()
	case telemetry.EventRestored:
		m.restored.Inc()
	case telemetry.EventReconfigured:
		m.getReconfigurationCounter(event.Cause).Inc()
		if isFailover[event.Cause] {
			m.peerFailovers.WithLabelValues(string(event.Cause), event.Peer).Inc()
		}
		m.reconfigurations.WithLabelValues("total").Observe(event.Duration.Seconds())
		m.reconfigurations.WithLabelValues("prepare").Observe(event.Prepare.Seconds())
		m.reconfigurations.WithLabelValues("swap").Observe(event.Swap.Seconds())
	case telemetry.EventResumed:
		m.pauses.Observe(event.Duration.Seconds())
	case telemetry.EventRepaired:
		m.repairs.Observe(event.Duration.Seconds())
	case telemetry.EventFailed:
		if history.GetLossKind(event.Key) == history.Failure {
			m.failures.WithLabelValues(string(event.Cause)).Inc()
		}
	case telemetry.EventRefused:
		m.refusals.WithLabelValues(string(event.Cause)).Inc()
	case telemetry.EventSuspected:
		m.suspicions.WithLabelValues(event.Peer).Inc()
	}
}

var modelDescription = prometheus.NewDesc("tandem_node_model_info", "1 for each model that the node serves.", []string{"model"}, nil)

// statsCollector reads a node's state when it is scraped, so the token path
// updates no metric.
type statsCollector struct{ node *Node }

func (c statsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
	// These have no series until the node has a peer.
	c.node.events.metrics.suspicions.Describe(descriptions)
	c.node.events.metrics.peerFailovers.Describe(descriptions)
}

func (c statsCollector) Collect(metrics chan<- prometheus.Metric) {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	stats, config := c.node.GetStats(), c.node.GetConfig()
	flag := map[bool]float64{true: 1}
	for _, metric := range []struct {
		valueType prometheus.ValueType
		name      string
		value     float64
		help      string
	}{
		{counter, "tandem_node_tokens_generated_total", float64(stats.TokensGenerated), "Tokens generated."},
		{counter, "tandem_node_tokens_prefilled_total", float64(stats.TokensPrefilled), "Known tokens turned into blocks."},
		{counter, "tandem_node_blocks_rebuilt_total", float64(stats.BlocksRebuilt), "Lost blocks that were recomputed."},
		{counter, "tandem_node_blocks_sent_total", float64(stats.BlocksSent), "Blocks sent to other nodes."},
		{counter, "tandem_node_blocks_received_total", float64(stats.BlocksReceived), "Blocks received from other nodes."},
		{counter, "tandem_node_blocks_reused_total", float64(stats.BlocksReused), "Blocks that turns found on the node, and so did not prefill."},
		{counter, "tandem_node_snapshots_saved_total", float64(stats.SnapshotsSaved), "Snapshots of windows and recurrent state that the engine has saved."},
		{counter, "tandem_node_blocks_corrupt_total", float64(stats.BlocksCorrupt), "Blocks that failed their checksum."},
		{counter, "tandem_node_disk_blocks_written_total", float64(stats.Disk.BlocksWritten), "Blocks written to the disk cache."},
		{counter, "tandem_node_disk_blocks_read_total", float64(stats.Disk.BlocksRead), "Blocks loaded from the disk cache."},
		{counter, "tandem_node_disk_blocks_lost_total", float64(stats.Disk.BlocksLost), "Blocks in the disk cache that were unreadable or failed their checksum."},
		{counter, "tandem_node_disk_errors_total", float64(stats.Disk.Errors), "Reads, writes and discards of the disk cache that failed."},
		{counter, "tandem_node_disk_read_timeouts_total", float64(stats.Disk.ReadTimeouts), "Reads of the disk cache that ended too late to be waited for."},
		{counter, "tandem_node_replication_sent_bytes_total", float64(stats.BytesSent), "Bytes of frames and blocks sent to other nodes."},
		{counter, "tandem_node_replication_received_bytes_total", float64(stats.BytesReceived), "Bytes of frames and blocks received from other nodes."},
		{counter, "tandem_node_stale_rejected_total", float64(stats.StaleRejected), "Appends from fenced owners that were rejected."},
		{gauge, "tandem_node_sessions_owned", float64(stats.Owned), "Sessions that the node owns."},
		{gauge, "tandem_node_sessions_generating", float64(stats.Generating), "Owned sessions with a running turn."},
		{gauge, "tandem_node_sessions_backed", float64(stats.BuddyCount), "Sessions of which the node is a buddy."},
		{gauge, "tandem_node_sessions_standing", float64(stats.StandbyCount), "Sessions of which the node is the standby."},
		{gauge, "tandem_node_sessions_cached", float64(stats.Cached), "Owned sessions that remain only as a cache of their context."},
		{gauge, "tandem_node_sessions_standby_incomplete", float64(stats.StandbyIncomplete), "Owned sessions whose standby is not selected yet, is silent, or lacks a part of the log or the blocks."},
		{gauge, "tandem_node_log_bytes", float64(stats.LogBytes), "Memory of the logs in the node's replicas."},
		{gauge, "tandem_node_sessions_transient", float64(stats.Transient), "Proposals, copies in progress and replicas kept after losing a role."},
		{gauge, "tandem_node_sessions_repairing", float64(stats.Repairing), "Owned sessions without full protection."},
		{gauge, "tandem_node_sessions_repairing_idle", float64(stats.RepairingIdle), "Sessions without full protection that have no running turn."},
		{gauge, "tandem_node_turns_without_standby", float64(stats.TurnsWithoutStandby), "Running turns that have two complete copies and lack only a third node."},
		{gauge, "tandem_node_sessions_deferred", float64(stats.Deferred), "Idle sessions without full protection that have two logs."},
		{gauge, "tandem_node_turns_paused", float64(stats.Paused), "Owned flex turns that are paused for higher tiers."},
		{gauge, "tandem_node_sessions_awaiting_memory", float64(stats.AwaitingMemory), "Running turns, owned or backed, for whose blocks the node has no memory."},
		{gauge, "tandem_node_sessions_same_rack", float64(stats.SameRack), "Owned sessions with no buddy on another rack."},
		{gauge, "tandem_node_sessions_sealed", float64(stats.Sealed), "Sessions in reconfiguration."},
		{gauge, "tandem_node_inheritable_streams", float64(stats.Inheritable), "Most running turns that the loss of one node or rack would add."},
		{gauge, "tandem_node_headroom_streams", float64(stats.Headroom), "Further streams that the slots, the link and the engine's cache and restore limit admit, besides a takeover."},
		{gauge, "tandem_node_repair_backlog_bytes", float64(stats.RepairBacklogBytes), "Block bytes that the buddies of owned sessions lack."},
		{gauge, "tandem_node_held_bytes", float64(stats.HeldBytes), "Block bytes in the node's replicas."},
		{gauge, "tandem_node_disk_bytes", float64(stats.DiskBytes), "Block bytes in the disk cache."},
		{gauge, "tandem_node_reserved_bytes", float64(stats.ReservedBytes), "Memory that cannot be evicted or is promised to running turns."},
		{gauge, "tandem_node_allocated_bytes", float64(c.node.store.CountReferenced() * config.Engine.BlockSize), "Block bytes in use, including blocks in flight."},
		{gauge, "tandem_node_peers", float64(stats.Peers), "Members with which the node exchanges frames."},
		{gauge, "tandem_node_partners", float64(stats.Partners), "Reachable nodes that can be chosen as buddies."},
		{gauge, "tandem_node_draining", flag[stats.Draining], "1 while the node drains."},
		{gauge, "tandem_node_engine_stuck", flag[stats.EngineStuck], "1 while the engine is stuck or has failed."},
		{gauge, "tandem_node_max_streams", float64(config.MaxStreams), "Configured stream slots."},
		{gauge, "tandem_node_memory_limit_bytes", float64(config.MemoryBytes), "Configured memory for blocks and logs."},
		{gauge, "tandem_node_disk_limit_bytes", float64(config.DiskBytes), "Configured size of the disk cache."},
		{gauge, "tandem_node_block_size_bytes", float64(config.Engine.BlockSize), "Size of a block."},
		{gauge, "tandem_node_token_rate", cmp.Or(stats.MeasuredTokenRate, config.TokenRate), "Tokens a second of one stream: as measured, or --token-rate for the fake engine."},
		{gauge, "tandem_node_prefill_rate", stats.RestoreRates.Prefill, "Tokens a second that the engine prefills in the longest contexts so far, or 0 while that is unknown."},
		{gauge, "tandem_node_import_rate", stats.RestoreRates.Import, "Bytes a second that the engine imports: as measured, or --restore-rate. 0 if it has no cache of its own."},
		{gauge, "tandem_node_snapshot_size_bytes", float64(config.Engine.NewLayout().GetSnapshotBytes()), "Size of one copy of a stream's windows and recurrent state."},
		{gauge, "tandem_node_tokens_per_step", float64(max(config.Engine.TokensPerStep, 1)), "Most tokens that one step of the engine generates for a stream."},
		{gauge, "tandem_node_link_capacity_bytes_per_second", config.LinkGbps * 1e9 / 8, "Configured link capacity."},
		{gauge, "tandem_node_link_budget_bytes_per_second", config.GetLinkBudget(), "Replication budget of each direction."},
	} {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metric.name, metric.help, nil, nil), metric.valueType, metric.value)
	}
	labels := prometheus.Labels{"cell": config.Self.Cell.String(), "rack": config.Self.Rack}
	metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tandem_node_info", "1, with the node's cell and rack.", nil, labels), gauge, 1)
	for _, model := range slices.Compact(slices.Sorted(slices.Values(config.Engine.Models))) {
		metrics <- prometheus.MustNewConstMetric(modelDescription, gauge, 1, strings.ToValidUTF8(model, "\uFFFD"))
	}
	metrics <- newDelayMetric(&stats.ProtectionDelay)
	var peerNames []string
	c.node.driver.View(func() { peerNames = c.node.host.ListPeerNames() })
	c.node.events.metrics.collectPeers(metrics, peerNames)
}

func newDelayMetric(histogram *telemetry.DelayHistogram) prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for index, bound := range telemetry.DelayBounds {
		count += histogram.Counts[index]
		buckets[bound] = count
	}
	description := prometheus.NewDesc("tandem_node_protection_delay_seconds", "Time from the generation of an event to its release.", nil, nil)
	return prometheus.MustNewConstHistogram(description, count+histogram.Counts[len(buckets)], histogram.TotalSeconds, buckets)
}
