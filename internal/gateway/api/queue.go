package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TierHeader is the response header that names the tier in which a turn runs.
const TierHeader = "Tandem-Service-Tier"

// waitingRequestSize is the memory of a waiting request's connection and goroutines.
const waitingRequestSize = 64 << 10

// LimitTier returns the tier that a turn of owner gets if it asks for tier.
func (s *Service) LimitTier(owner tenant.Tenant, tier wire.Tier) wire.Tier {
	if s.config.Keys == nil {
		return tier
	}
	return min(tier, owner.Tier)
}

// ReportTier sets TierHeader.
func (c *Call) ReportTier(header http.Header) { header.Set(TierHeader, c.Tier.String()) }

// routeThroughQueue is routeOperation, which it repeats while a turn waits for capacity. It returns nil if ctx has
// ended or the client has left meanwhile.
func (c *Call) routeThroughQueue(ctx context.Context, operation wire.Request) *wire.Reply {
	if operation.Operation > wire.OperationContinue {
		return c.routeOperation(ctx, operation)
	}
	request := getRequest(ctx)
	waiting, cancel := context.WithCancel(request.client)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	earlierWait := time.Duration(request.queueWait.Load())
	attempts, endAttempts := c.service.config.Queue.LimitAttempts(ctx, earlierWait)
	defer endAttempts()
	bodySize := request.charge.usedBytes
	reply, wait := c.service.config.Queue.Admit(waiting, queue.Turn{
		Request: operation, EarlierWait: earlierWait,
		Size: waitingRequestSize + bodySize + int64(operation.GetPayloadSize()),
		Send: func(attempt wire.Request) *wire.Reply {
			reply := c.routeOperation(attempts, attempt)
			if reply.Code != wire.CodeOK && errors.Is(context.Cause(attempts), queue.ErrTimeout) {
				return &wire.Reply{Code: wire.CodeSessionUnavailable, Message: queue.ErrTimeout.Error()}
			}
			return reply
		},
		// The queue's own limit applies instead, so that waiting requests leave their tenant's other ones their memory.
		OnWait: func() { request.charge.limitBytes(0) },
	})
	if request.charge.usedBytes < bodySize {
		request.charge.restoreBytes(bodySize) // A later choice or answer still needs the body.
	}
	if wait > 0 {
		if reply != nil && reply.Code != wire.CodeOK {
			request.queueWait.Store(int64(earlierWait + wait))
		}
		c.service.waits.durations.WithLabelValues(operation.Tier.String(), describeOutcome(reply)).Observe(wait.Seconds())
	}
	return reply
}

// The values of the label outcome.
const (
	outcomeAdmitted  = "admitted"
	outcomeRefused   = "refused"
	outcomeAbandoned = "abandoned"
)

func describeOutcome(reply *wire.Reply) string {
	switch {
	case reply == nil:
		return outcomeAbandoned
	case reply.Code == wire.CodeOK:
		return outcomeAdmitted
	}
	return outcomeRefused
}

type queueMetrics struct {
	durations *prometheus.HistogramVec
	refusals  *prometheus.CounterVec
}

var (
	depthDescription = prometheus.NewDesc("tandem_gateway_queue_depth", "Turns that wait for capacity.", []string{"model", "tier"}, nil)
	ageDescription   = prometheus.NewDesc("tandem_gateway_queue_oldest_seconds", "Longest wait of a turn that is still queued.", []string{"model", "tier"}, nil)
	bytesDescription = prometheus.NewDesc("tandem_gateway_queue_bytes", "Memory that counts against --queue-memory.", nil, nil)
)

func newQueueMetrics(factory promauto.Factory, service *Service) queueMetrics {
	metrics := queueMetrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tandem_gateway_queue_wait_seconds", Help: "Time for which a turn was queued, by how that ended. Turns that start at once are not counted.",
			Buckets: []float64{0.025, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 30, 60, 300},
		}, []string{"tier", "outcome"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_gateway_capacity_refusals_total", Help: "Requests refused with no_capacity, by the exhausted resource.",
		}, []string{"resource"}),
	}
	for _, tier := range wire.Tiers {
		for _, outcome := range []string{outcomeAdmitted, outcomeRefused, outcomeAbandoned} {
			metrics.durations.WithLabelValues(tier.String(), outcome)
		}
	}
	if service.config.Registerer != nil {
		service.config.Registerer.MustRegister(queueCollector{service})
	}
	return metrics
}

// queueCollector reports each tier of each model that ListModels has. Any other name could be a client's invention, and counts as "".
type queueCollector struct{ service *Service }

func (queueCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- depthDescription
	descriptions <- ageDescription
	descriptions <- bytesDescription
}

func (c queueCollector) Collect(metrics chan<- prometheus.Metric) {
	sums := map[[2]string]queue.Stats{}
	for _, model := range c.service.ListModels() {
		for _, tier := range wire.Tiers {
			sums[[2]string{model.Name, tier.String()}] = queue.Stats{}
		}
	}
	stats, byteCount := c.service.config.Queue.ListStats()
	for _, current := range stats {
		labels := [2]string{current.Model, current.Tier.String()}
		if _, isListed := sums[labels]; !isListed {
			labels[0] = ""
		}
		sums[labels] = queue.Stats{Count: sums[labels].Count + current.Count, LongestWait: max(sums[labels].LongestWait, current.LongestWait)}
	}
	for labels, sum := range sums {
		metrics <- prometheus.MustNewConstMetric(depthDescription, prometheus.GaugeValue, float64(sum.Count), labels[:]...)
		metrics <- prometheus.MustNewConstMetric(ageDescription, prometheus.GaugeValue, sum.LongestWait.Seconds(), labels[:]...)
	}
	metrics <- prometheus.MustNewConstMetric(bytesDescription, prometheus.GaugeValue, float64(byteCount))
}
