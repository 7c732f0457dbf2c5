package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "tandem_gateway_"

// registerMetrics registers the metrics other than those of package api.
func (g *Gateway) registerMetrics() {
	factory := promauto.With(g.config.Registerer)
	addGauge := func(name, help string, getValue func(Stats) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(getValue(g.GetStats())) })
	}
	addCounter := func(name, help string, getValue func(Stats) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(getValue(g.GetStats())) })
	}
	addGauge("streams", "Open event streams.", func(stats Stats) int { return stats.Streams })
	addGauge("peers", "Nodes with which the gateway exchanges frames.", func(stats Stats) int { return stats.Peers })
	addGauge("preferred_nodes", "Nodes on which the gateway places sessions.", func(stats Stats) int { return stats.PreferredNodes })
	addGauge("ready_nodes", "Preferred nodes that are reachable and have a partner.", func(stats Stats) int { return stats.ReadyNodes })
	addGauge("forwarded_cells", "Cells that the gateway reaches through a forwarder, or forwards for.", func(stats Stats) int { return stats.ForwardedCells })
	addGauge("draining", "1 while the gateway drains, otherwise 0.", func(stats Stats) int {
		if stats.Draining {
			return 1
		}
		return 0
	})
	addCounter("events_total", "Token and done events delivered.", func(stats Stats) uint64 { return stats.EventsDelivered })
	addCounter("stale_rejected_total", "Event messages rejected because their sender was fenced.",
		func(stats Stats) uint64 { return stats.StaleRejected })
	addCounter("forwarded_frames_total", "Frames passed on between nodes and other gateways.", func(stats Stats) uint64 { return stats.FramesForwarded })
	addCounter("forwarder_changes_total", "Changes of the gateway's path to a cell.", func(stats Stats) uint64 { return stats.ForwarderChanges })
	addCounter("prefix_continued_total", "Requests that ran as the next turn of the session that held their history.",
		func(stats Stats) uint64 { return stats.TurnsContinued })
	addCounter("prefix_shared_total", "New sessions that started from the prefix of another.", func(stats Stats) uint64 { return stats.CreatesRelated })
	addCounter("prefix_missed_total", "New sessions for which no usable prefix was found.", func(stats Stats) uint64 { return stats.CreatesUnrelated })
	addCounter("prefix_lookup_timeouts_total", "Prefix lookups that an index node did not answer in time.",
		func(stats Stats) uint64 { return stats.LookupTimeouts })
	addCounter("swept_sessions_lost_total", "Sessions that a sweep found to have lost all replicas before any client did.",
		func(Stats) uint64 { return g.sweptLossCount.Load() })
	g.stalls = factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "stalls_total", Help: "Streams that had no event for 3 s, counted before they resume."})
	if g.config.Registerer != nil {
		g.config.Registerer.MustRegister(prometheus.CollectorFunc(g.collectCellMetrics))
	}
	g.pauses = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "pause_seconds",
		Help:    "Gap between two events of a stream across a change of epoch, or any other unusual gap of over 1 s.",
		Buckets: []float64{0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10, 30},
	})
}

var cellReadyDescription = prometheus.NewDesc(metricPrefix+"cell_ready", "1 while the gateway can start sessions in an active cell, otherwise 0.", []string{"cell"}, nil)

func (g *Gateway) collectCellMetrics(metrics chan<- prometheus.Metric) {
	values := map[bool]float64{true: 1}
	for id, isReady := range g.getCellReadiness() {
		metrics <- prometheus.MustNewConstMetric(cellReadyDescription, prometheus.GaugeValue, values[isReady], id.String())
	}
}
