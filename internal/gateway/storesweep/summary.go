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
	// Its JSON name differs from that of release 5be62f35, which needs other fields for those sessions.
	InspectedUntil time.Time `json:"read_until"`
	// ResetAt is the start of the last sweep before which a directory may have lost records.
	ResetAt     time.Time `json:"reset_at,omitzero"`
	ObjectCount int       `json:"object_count"`
	// Tenants has the bytes of each tenant's objects.
	Tenants map[string]int64 `json:"tenants"`
	// Options has the retention.Policy.Options of those tenants, as far as they are known.
	Options map[string]time.Duration `json:"idle_timeouts_ns"`
	// LastUses has the sessions whose last use is well before the time of their last object. It has the zero time for
	// those whose inspection has failed.
	LastUses map[string]time.Time `json:"last_uses"`
}

// ReadSummary returns an empty Summary if the store has no valid one.
func ReadSummary(ctx context.Context, bucket objectstore.Bucket) (*Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data, _ := json.Marshal(s) // Its fields cannot fail.
	return bucket.Put(ctx, summaryKey, data)
}
