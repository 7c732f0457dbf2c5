package objectstore

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// instrumentedBucket is the result of Instrument.
type instrumentedBucket struct {
	Bucket
	durations *prometheus.HistogramVec
	failures  prometheus.Counter
}

// Instrument returns bucket with metrics of its requests.
func Instrument(bucket Bucket, registerer prometheus.Registerer) Bucket {
	factory := promauto.With(registerer)
	return &instrumentedBucket{
		Bucket: bucket,
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tandem_store_request_seconds", Help: "Duration of requests to the store; of a listing, until its first result.",
			Buckets: []float64{0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5},
		}, []string{"operation"}),
		failures: factory.NewCounter(prometheus.CounterOpts{Name: "tandem_store_failures_total", Help: "Requests to the store that failed or timed out."}),
	}
}

// observeRequest returns err.
func (b *instrumentedBucket) observeRequest(operation string, start time.Time, err error) error {
	b.durations.WithLabelValues(operation).Observe(time.Since(start).Seconds())
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExists) && !errors.Is(err, context.Canceled) {
		b.failures.Inc()
	}
	return err
}

func (b *instrumentedBucket) Get(ctx context.Context, key string) ([]byte, error) {
	start := time.Now()
	data, err := b.Bucket.Get(ctx, key)
	return data, b.observeRequest("get", start, err)
}

func (b *instrumentedBucket) CheckExistence(ctx context.Context, key string) error {
	return b.observeRequest("head", time.Now(), b.Bucket.CheckExistence(ctx, key))
}

func (b *instrumentedBucket) Create(ctx context.Context, key string, data []byte) error {
	return b.observeRequest("create", time.Now(), b.Bucket.Create(ctx, key, data))
}

func (b *instrumentedBucket) Put(ctx context.Context, key string, data []byte) error {
	return b.observeRequest("put", time.Now(), b.Bucket.Put(ctx, key, data))
}

func (b *instrumentedBucket) Delete(ctx context.Context, key string) error {
	return b.observeRequest("delete", time.Now(), b.Bucket.Delete(ctx, key))
}

func (b *instrumentedBucket) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		start, isObserved := time.Now(), false
		for object, err := range b.Bucket.List(ctx, prefix) {
			if !isObserved || err != nil {
				isObserved, err = true, b.observeRequest("list", start, err)
			}
			if !yield(object, err) {
				return
			}
		}
		if !isObserved {
			_ = b.observeRequest("list", start, nil)
		}
	}
}
