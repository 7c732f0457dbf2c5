// Package usage writes and sums the usage records of turns, from which an operator bills.
//
// A turn is billed once, by its committed done entry. Each node that sees that commit logs the
// same record, at every log level. journal/billing-the-log.md has the reasons.
package usage

import (
	"cmp"
	"context"
	"errors"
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
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	retryInterval = 100 * time.Millisecond
	// flushTimeout keeps a log that accepts nothing from preventing the member's exit.
	flushTimeout = 10 * time.Second
	// MaxUnwrittenCount is the number of queued records, about 35 MB, from which IsFull is true.
	MaxUnwrittenCount = 50_000
)

// recordMessage is the message of a record's log line.
const recordMessage = "usage"

// Record is the usage of one turn.
type Record struct {
	// Time, unless it is zero, replaces that of AddRecord.
	Time time.Time
	// UID and After identify the turn.
	UID   wire.UID
	After uint64
	// Key is the session's directory key.
	Key       string
	Model     string
	RequestID string
	Tier      wire.Tier
	// Outcome is the finish reason, or the error code of a turn that its input has ended.
	Outcome                                 string
	InputTokens, CachedTokens, OutputTokens int
	// IsCopy marks the record of a follower or of a gateway. The metrics omit it, and a full queue drops it.
	IsCopy bool
}

// Recorder logs and counts records. It is safe for concurrent use.
type Recorder struct {
	handler        slog.Handler
	turns, tokens  *prometheus.CounterVec
	backlog        prometheus.Gauge
	unwrittenCount atomic.Int64
	// archive is nil without a store. archiveHandler writes to it.
	archive        *archive
	archiveHandler slog.Handler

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
			Name: "tandem_usage_turns_total", Help: "Turns that this node has billed as their owner.",
		}, []string{"tenant", "model", "outcome"}),
		tokens: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_usage_tokens_total", Help: "Tokens that this node has billed as their owner: input, cached (a part of input) and output.",
		}, []string{"tenant", "model", "type"}),
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tandem_usage_unwritten_records", Help: "Usage records that wait in memory for the log.",
		}),
	}
}

// StartArchive also writes the records of the member to bucket. It must precede AddRecord. If bucket fails in
// Flush, putBacklog gets the remaining objects.
func (r *Recorder) StartArchive(bucket objectstore.Bucket, memberName string, putBacklog PutFunc) {
	r.archive = &archive{bucket: bucket, logger: slog.New(r.handler), putBacklog: putBacklog}
	r.archiveHandler = slog.New(slog.NewJSONHandler(r.archive, nil)).With("member", memberName).Handler()
}

// AddRecord queues record. It does not block.
func (r *Recorder) AddRecord(record Record) {
	if record.IsCopy && r.IsFull() {
		return
	}
	tenantName, sessionID := tenant.SplitKey(record.Key)
	if !record.IsCopy {
		r.turns.WithLabelValues(tenantName, record.Model, record.Outcome).Inc()
		r.tokens.WithLabelValues(tenantName, record.Model, "input").Add(float64(record.InputTokens))
		r.tokens.WithLabelValues(tenantName, record.Model, "cached").Add(float64(record.CachedTokens))
		r.tokens.WithLabelValues(tenantName, record.Model, "output").Add(float64(record.OutputTokens))
	}
	line := slog.NewRecord(cmp.Or(record.Time, time.Now()), slog.LevelInfo, recordMessage, 0)
	line.Add(
		"id", fmt.Sprintf("%016x-%d", uint64(record.UID), record.After),
		"tenant", tenantName, "session", sessionID, "request_id", record.RequestID,
		"model", record.Model, "outcome", record.Outcome,
		"input_tokens", record.InputTokens, "cached_tokens", record.CachedTokens, "output_tokens", record.OutputTokens,
		"committed", true,
	)
	if record.Tier != wire.TierDefault {
		line.Add("service_tier", record.Tier.String())
	}
	if r.archive != nil {
		_ = r.archiveHandler.Handle(context.Background(), line) // It only appends to a buffer.
	}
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

// IsFull reports whether the member must start no further turn, whose record could not be dropped.
func (r *Recorder) IsFull() bool { return r.unwrittenCount.Load() >= MaxUnwrittenCount }

// Flush waits until the queued records are in the log, and in the store or its backlog. Each request has a timeout.
func (r *Recorder) Flush() error { return errors.Join(r.flushArchive(), r.flushLog()) }

func (r *Recorder) flushArchive() error {
	if r.archive == nil {
		return nil
	}
	_, uploadError := r.archive.upload()
	if uploadError == nil {
		return nil
	}
	if err := r.archive.handOver(); err != nil {
		return fmt.Errorf("usage records are only in this log: %w; hand them over to the directory: %w", uploadError, err)
	}
	r.archive.logger.Warn("a gateway will store the remaining usage records", "error", uploadError)
	return nil
}

func (r *Recorder) flushLog() error {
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
