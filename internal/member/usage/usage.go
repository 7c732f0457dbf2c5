// Package usage writes the usage records of turns, from which an operator bills.
//
// A record is a log line, but neither the log level nor a slow or failing log drops
// it. journal/usage-records.md explains which member writes it.
package usage

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/member/logging"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	retryInterval = 100 * time.Millisecond
	// flushTimeout keeps a log that accepts nothing from preventing the member's exit.
	flushTimeout = 10 * time.Second
	// MaxUnwrittenCount is the number of queued records, about 35 MB, from which IsFull is true.
	MaxUnwrittenCount = 50_000
)

// OutcomeRunning is the Outcome of a record with the usage so far, which any later one replaces.
const OutcomeRunning = "running"

// OutcomeUndelivered is the Outcome of a record without tokens, which replaces all others of its
// turn unless one has IsShared: the client received only an error.
const OutcomeUndelivered = "undelivered"

// OutcomeReplayed is the Outcome of a record with IsShared and without tokens: a later request has
// received the whole of a turn with an idempotency key.
const OutcomeReplayed = "replayed"

// deliveryMessage is the message of the lines of Recorder.AddDelivery.
const deliveryMessage = "delivery"

// Record is the usage of one turn.
type Record struct {
	// UID and After identify the turn.
	UID   wire.UID
	After uint64
	// Key is the session's directory key.
	Key       string
	Model     string
	RequestID string
	// Outcome is the finish reason, the fault that ended the turn, or OutcomeRunning.
	Outcome                                 string
	InputTokens, CachedTokens, OutputTokens int
	// IsInterrupted reports that a fault has ended the stream of the turn's own request for good,
	// after OutputTokens. That count replaces higher ones, except those of Recorder.AddDelivery.
	IsInterrupted bool
	// IsShared reports that the turn had another reader than one whose request was undelivered.
	IsShared bool
	// IsFallback reports that the owner normally writes the turn's record, so the metrics omit this one.
	IsFallback bool
}

// Recorder logs and counts records. It is safe for concurrent use.
type Recorder struct {
	handler        slog.Handler
	turns, tokens  *prometheus.CounterVec
	backlog        prometheus.Gauge
	unwrittenCount atomic.Int64

	mutex sync.Mutex
	queue []slog.Record
	// written is nil unless writeQueue runs, which closes it when queue is empty.
	written chan struct{}
}

// NewRecorder returns a Recorder that writes to logger. registerer may be nil.
func NewRecorder(logger *slog.Logger, registerer prometheus.Registerer) *Recorder {
	factory := promauto.With(registerer)
	return &Recorder{
		handler: logger.Handler(),
		turns: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_usage_turns_total", Help: "Usage records of this member.",
		}, []string{"tenant", "model", "outcome"}),
		tokens: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_usage_tokens_total", Help: "Tokens in this member's usage records: input, cached (a part of input) and output.",
		}, []string{"tenant", "model", "type"}),
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tandem_usage_unwritten_records", Help: "Usage records that wait in memory for the log.",
		}),
	}
}

// AddRecord queues record. It does not block.
func (r *Recorder) AddRecord(record Record) {
	tenantName, sessionID := tenant.SplitKey(record.Key)
	if record.Outcome != OutcomeRunning && record.Outcome != OutcomeReplayed && !record.IsFallback {
		r.turns.WithLabelValues(tenantName, record.Model, record.Outcome).Inc()
		r.tokens.WithLabelValues(tenantName, record.Model, "input").Add(float64(record.InputTokens))
		r.tokens.WithLabelValues(tenantName, record.Model, "cached").Add(float64(record.CachedTokens))
		r.tokens.WithLabelValues(tenantName, record.Model, "output").Add(float64(record.OutputTokens))
	}
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "usage", 0)
	line.Add(
		"id", formatTurnID(record.UID, record.After),
		"tenant", tenantName, "session", sessionID, "request_id", record.RequestID,
		"model", record.Model, "outcome", record.Outcome,
		"input_tokens", record.InputTokens, "cached_tokens", record.CachedTokens, "output_tokens", record.OutputTokens,
	)
	if record.IsInterrupted {
		line.Add("interrupted", true)
	}
	if record.IsShared {
		line.Add("shared", true)
	}
	r.queueLine(line)
}

// Delivery states how many tokens of a turn one request has received. It bills nothing by itself,
// but no interruption or retraction lowers the bill below it.
type Delivery struct {
	// UID and After identify the turn.
	UID        wire.UID
	After      uint64
	TokenCount int
	// IsDetached marks the stream of the turn's own request, which has ended while the turn could be resumed.
	IsDetached bool
	// IsFailed reports that the session's failure has ended another stream of the running turn.
	// TokenCount then includes the tokens that preceded that stream. If the turn also has a Delivery with
	// IsDetached, all its readers are known, and the highest TokenCount replaces higher counts.
	IsFailed bool
}

// AddDelivery queues a line for delivery. Reads are never refused, so a full queue drops it.
func (r *Recorder) AddDelivery(delivery Delivery) {
	if r.IsFull() {
		return
	}
	line := slog.NewRecord(time.Now(), slog.LevelInfo, deliveryMessage, 0)
	line.Add("id", formatTurnID(delivery.UID, delivery.After), "delivered_tokens", delivery.TokenCount)
	if delivery.IsDetached {
		line.Add("detached", true)
	}
	if delivery.IsFailed {
		line.Add("failed", true)
	}
	r.queueLine(line)
}

func formatTurnID(uid wire.UID, after uint64) string {
	return fmt.Sprintf("%016x-%d", uint64(uid), after)
}

func (r *Recorder) queueLine(line slog.Record) {
	r.backlog.Inc()
	r.unwrittenCount.Add(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue = append(r.queue, line)
	if r.written == nil {
		r.written = make(chan struct{})
		go r.writeQueue()
	}
}

// IsWritten reports whether the log has accepted every record so far.
func (r *Recorder) IsWritten() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.written == nil
}

// IsFull reports whether the member must start no further turn, because no record may be dropped.
func (r *Recorder) IsFull() bool { return r.unwrittenCount.Load() >= MaxUnwrittenCount }

// Flush waits until the queued records are written, for at most flushTimeout.
func (r *Recorder) Flush() error {
	r.mutex.Lock()
	written := r.written
	r.mutex.Unlock()
	if written == nil {
		return nil
	}
	select {
	case <-written:
		return nil
	case <-time.After(flushTimeout):
		return fmt.Errorf("the log has not accepted all usage records within %v", flushTimeout)
	}
}

func (r *Recorder) writeQueue() {
	for lines := r.takeQueue(); len(lines) > 0; lines = r.takeQueue() {
		for _, line := range lines {
			for r.handler.Handle(logging.WithBlocking(context.Background()), line) != nil {
				time.Sleep(retryInterval)
			}
			r.backlog.Dec()
			r.unwrittenCount.Add(-1)
		}
	}
}

func (r *Recorder) takeQueue() []slog.Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lines := r.queue
	r.queue = nil
	if len(lines) == 0 {
		close(r.written)
		r.written = nil
	}
	return lines
}
