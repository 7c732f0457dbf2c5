package api

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// tokenMetrics holds the metrics by tenant and model.
type tokenMetrics struct {
	deliveredTokens *prometheus.CounterVec
	firstTokenTimes *prometheus.HistogramVec
}

func newTokenMetrics(factory promauto.Factory) tokenMetrics {
	labels := []string{"tenant", "model"}
	return tokenMetrics{
		deliveredTokens: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_gateway_delivered_tokens_total", Help: "Tokens passed to clients, including replays.",
		}, labels),
		firstTokenTimes: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tandem_gateway_time_to_first_token_seconds", Help: "Time from the arrival of a turn's whole request to its first token.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 25, 60, 180},
		}, labels),
	}
}

// tokenMeter updates the tokenMetrics of one call.
type tokenMeter struct {
	deliveredTokens prometheus.Counter
	// firstTokenTime is nil unless the call has started its turn and has no token yet.
	firstTokenTime prometheus.Observer
	// arrivalTime is zero for a read.
	arrivalTime time.Time
}

// selectSeries takes the labels from reply, so that a client cannot invent any.
func (m *tokenMeter) selectSeries(metrics tokenMetrics, reply *wire.Reply) {
	tenantName, _ := tenant.SplitKey(reply.Key)
	m.deliveredTokens = metrics.deliveredTokens.WithLabelValues(tenantName, reply.Status.Model)
	if !m.arrivalTime.IsZero() && reply.Status.LastEventID == reply.Turn.After {
		m.firstTokenTime = metrics.firstTokenTimes.WithLabelValues(tenantName, reply.Status.Model)
	}
}

func (m *tokenMeter) countTokens(count uint64) {
	m.deliveredTokens.Add(float64(count))
	if m.firstTokenTime != nil {
		m.firstTokenTime.Observe(time.Since(m.arrivalTime).Seconds())
		m.firstTokenTime = nil
	}
}
