package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/logging"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
)

const (
	recentEventCount = 1024
	logQueueLength   = 2048
)

// RecentEvent is an event with the wall time at which it happened.
type RecentEvent struct {
	telemetry.Event
	Time time.Time
}

// eventFormats says how each kind of event is published.
var eventFormats = map[telemetry.EventKind]struct {
	level    slog.Level
	message  string
	isListed bool // by Node.ListRecentEvents
}{
	telemetry.EventCreated:      {slog.LevelDebug, "session created", false},
	telemetry.EventDeleted:      {slog.LevelDebug, "session deleted", false},
	telemetry.EventEvicted:      {slog.LevelDebug, "session evicted", false},
	telemetry.EventRestored:     {slog.LevelDebug, "session restored", false},
	telemetry.EventPrefilled:    {slog.LevelDebug, "turn prefilled", false},
	telemetry.EventTurnFinished: {slog.LevelDebug, "turn finished", false},
	telemetry.EventEngineFailed: {slog.LevelError, "engine failed", true},
	telemetry.EventEvacuating:   {slog.LevelWarn, "handing all sessions over", true},
	telemetry.EventRefused:      {slog.LevelWarn, "request refused", false},
	telemetry.EventReconfigured: {slog.LevelInfo, "session reconfigured", true},
	telemetry.EventResumed:      {slog.LevelInfo, "session resumed", true},
	telemetry.EventRepaired:     {slog.LevelInfo, "session repaired", true},
	telemetry.EventRebuilding:   {slog.LevelWarn, "session rebuilding", true},
	telemetry.EventFailed:       {slog.LevelError, "session failed", true},
	telemetry.EventSuspected:    {slog.LevelWarn, "peer suspected", true},

	telemetry.EventTurnReplicated: {slog.LevelDebug, "turn replicated", false},
}

// eventRecorder turns a Host's events into metrics, log lines and a history.
type eventRecorder struct {
	logger         *slog.Logger
	metrics        *eventMetrics
	usage          *usage.Recorder
	history        history.Recorder
	logQueue       chan RecentEvent
	refusalLimiter *rate.Limiter

	mutex       sync.Mutex
	recent      []RecentEvent // a ring, once it has recentEventCount elements
	oldestIndex int
}

func newEventRecorder(logger *slog.Logger, registerer prometheus.Registerer) *eventRecorder {
	return &eventRecorder{
		logger:         logger,
		metrics:        newEventMetrics(registerer),
		usage:          usage.NewRecorder(logger, registerer),
		logQueue:       make(chan RecentEvent, logQueueLength),
		refusalLimiter: rate.NewLimiter(1, 5),
	}
}

// recordEvent does not block: if the log is too slow, lines are dropped.
func (r *eventRecorder) recordEvent(event telemetry.Event) {
	r.metrics.observeEvent(&event)
	timed, format := RecentEvent{event, time.Now()}, eventFormats[event.Kind]
	r.recordHistory(timed)
	recordTurnEvent(r.usage, timed)
	if format.isListed {
		r.appendRecent(timed)
	}
	if !r.logger.Enabled(context.Background(), format.level) || event.Kind == telemetry.EventRefused && !r.refusalLimiter.Allow() {
		return
	}
	select {
	case r.logQueue <- timed:
	default:
		r.metrics.droppedLogLines.Inc()
	}
}

func (r *eventRecorder) appendRecent(event RecentEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.recent) < recentEventCount {
		r.recent = append(r.recent, event)
		return
	}
	r.recent[r.oldestIndex] = event
	r.oldestIndex = (r.oldestIndex + 1) % recentEventCount
}

func (r *eventRecorder) listRecent() []RecentEvent {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Concat(r.recent[r.oldestIndex:], r.recent[:r.oldestIndex])
}

// runLogger runs writeLogs. Once ctx has ended, it waits for a stalled log only for logging.ExitTimeout.
func (r *eventRecorder) runLogger(ctx context.Context) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		r.writeLogs(ctx)
	}()
	<-ctx.Done()
	select {
	case <-finished:
	case <-time.After(logging.ExitTimeout):
	}
}

// writeLogs logs the queued events until ctx has ended and none is left.
func (r *eventRecorder) writeLogs(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case event := <-r.logQueue:
			r.logEvent(event)
		}
	}
	for len(r.logQueue) > 0 {
		r.logEvent(<-r.logQueue)
	}
}

func (r *eventRecorder) logEvent(event RecentEvent) {
	format := eventFormats[event.Kind]
	record := slog.NewRecord(event.Time, format.level, format.message, 0)
	record.AddAttrs(tenant.DescribeKey(event.Key))
	addIfSet(&record, "epoch", event.Epoch)
	addIfSet(&record, "cause", string(event.Cause))
	addIfSet(&record, "peer", event.Peer)
	addIfSet(&record, "duration", event.Duration)
	addIfSet(&record, "prepare", event.Prepare)
	addIfSet(&record, "swap", event.Swap)
	_ = r.logger.Handler().Handle(logging.WithBlocking(context.Background()), record) // slog.Logger ignores this error too.
}

func addIfSet[T comparable](record *slog.Record, key string, value T) {
	var zero T
	if value != zero {
		record.AddAttrs(slog.Any(key, value))
	}
}
