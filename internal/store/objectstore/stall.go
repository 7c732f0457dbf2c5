package objectstore

import (
	"context"
	"io"
	"sync"
	"time"
)

// progressSize bytes of a read count as progress, so a read that is slower than that in each timeout fails.
const progressSize = 64 << 10

// stallTimer is a context that ends when it has had no progress for timeout. Package context cannot move a deadline,
// and a cancellation would not read as a timeout in errors and metrics.
type stallTimer struct {
	context.Context
	timeout time.Duration
	done    chan struct{}

	mutex sync.Mutex
	timer *time.Timer
	err   error
	// delayCount calls of AllowDelay are in effect, the longest until delayEnd.
	delayCount int
	delayEnd   time.Time
}

type stallTimerKey struct{}

// WithStallTimeout returns a context that ends with context.DeadlineExceeded after timeout without a ReportProgress. Reads
// report theirs, so a slow store delays them, and only one that does not answer fails them.
func WithStallTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	t := &stallTimer{Context: parent, timeout: timeout, done: make(chan struct{})}
	t.mutex.Lock()
	t.timer = time.AfterFunc(timeout, func() { t.endWith(context.DeadlineExceeded) })
	t.mutex.Unlock()
	stop := context.AfterFunc(parent, func() { t.endWith(parent.Err()) })
	return t, func() {
		stop()
		t.endWith(context.Canceled)
	}
}

func (t *stallTimer) endWith(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.err == nil {
		t.err = err
		t.timer.Stop()
		close(t.done)
	}
}

func (t *stallTimer) Done() <-chan struct{} { return t.done }

func (t *stallTimer) Err() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err
}

func (t *stallTimer) Value(key any) any {
	if key == (stallTimerKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// changeStallTimer restarts the timer of ctx, if it has one, after change.
func changeStallTimer(ctx context.Context, change func(*stallTimer)) {
	t, hasTimer := ctx.Value(stallTimerKey{}).(*stallTimer)
	if !hasTimer || ctx.Err() != nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change(t)
	if t.delayCount == 0 {
		t.delayEnd = time.Time{}
	}
	t.timer.Reset(t.timeout + max(time.Until(t.delayEnd), 0))
}

// ReportProgress restarts the timeout of WithStallTimeout.
func ReportProgress(ctx context.Context) { changeStallTimer(ctx, func(*stallTimer) {}) }

// AllowDelay extends the timeout of WithStallTimeout by delay, for a step whose progress cannot be seen. The caller
// must call finish after that step.
func AllowDelay(ctx context.Context, delay time.Duration) (finish func()) {
	changeStallTimer(ctx, func(t *stallTimer) {
		t.delayCount++
		if end := time.Now().Add(delay); end.After(t.delayEnd) {
			t.delayEnd = end
		}
	})
	return func() { changeStallTimer(ctx, func(t *stallTimer) { t.delayCount-- }) }
}

// ReadWithProgress returns the size bytes of reader, and calls ReportProgress as they arrive.
func ReadWithProgress(ctx context.Context, reader io.Reader, size int64) ([]byte, error) {
	data := make([]byte, size)
	for offset := 0; offset < len(data); offset += progressSize {
		if _, err := io.ReadFull(reader, data[offset:min(offset+progressSize, len(data))]); err != nil {
			return nil, err
		}
		ReportProgress(ctx)
	}
	return data, nil
}
