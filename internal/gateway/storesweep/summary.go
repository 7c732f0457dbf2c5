package storesweep

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	summaryPrefix = "sweep/"
	summaryKey    = summaryPrefix + "summary.json"
)

// Summary is the result of the last sweep. Losing it only makes the next one read every session.
type Summary struct {
	StartedAt time.Time     `json:"started_at"`
	Duration  time.Duration `json:"duration_ns"`
	// InspectedUntil is a time on the store's clock. A sweep has read each session whose last object is older.
	InspectedUntil time.Time `json:"inspected_until"`
	ObjectCount    int       `json:"object_count"`
	// Tenants has the bytes of each tenant's objects.
	Tenants map[string]int64 `json:"tenants"`
	// Deadlines has the sessions that expire well before the time of their last object suggests.
	Deadlines map[string]time.Time `json:"deadlines"`
}

// ReadSummary returns an empty Summary if the store has no valid one.
func ReadSummary(ctx context.Context, bucket objectstore.Bucket) (*Summary, error) {
	data, err := bucket.Get(ctx, summaryKey)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	summary := new(Summary)
	if json.Unmarshal(data, summary) != nil {
		summary = new(Summary)
	}
	return summary, nil
}

func (s *Summary) write(ctx context.Context, bucket objectstore.Bucket) error {
	data, _ := json.Marshal(s) // Its fields cannot fail.
	return bucket.Put(ctx, summaryKey, data)
}
