package report

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxRecorded is the value at which a Histogram saturates.
const maxRecorded = 24 * time.Hour

// Milliseconds is a duration as it appears in a report.
type Milliseconds float64

// ToMilliseconds converts duration, to the microsecond.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// ToDuration reverses ToMilliseconds.
func (m Milliseconds) ToDuration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

func (m Milliseconds) String() string { return fmt.Sprintf("%.1f ms", float64(m)) }

// Histogram counts durations to three significant digits, in constant memory. The
// zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecorded.Microseconds(), 3)
	}
	return h.microseconds
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	_ = h.getCounts().RecordValue(min(max(duration, 0), maxRecorded).Microseconds()) // The value is in range.
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other *Histogram) { h.getCounts().Merge(other.getCounts()) }

// Percentiles summarizes a Histogram.
type Percentiles struct {
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P90   Milliseconds `json:"p90_ms"`
	P99   Milliseconds `json:"p99_ms"`
	P999  Milliseconds `json:"p999_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// ComputePercentiles returns zeros for an empty histogram.
func (h *Histogram) ComputePercentiles() Percentiles {
	counts := h.getCounts()
	findPercentile := func(percentile float64) Milliseconds {
		return Milliseconds(counts.ValueAtPercentile(percentile)) / 1000
	}
	return Percentiles{counts.TotalCount(), findPercentile(50), findPercentile(90), findPercentile(99), findPercentile(99.9), Milliseconds(counts.Max()) / 1000}
}

type encodedHistogram struct {
	Percentiles
	// HDR is the compressed V2 encoding of HdrHistogram, in microseconds.
	HDR string `json:"hdr"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedHistogram{h.ComputePercentiles(), string(encoded)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var encoded encodedHistogram
	if err = json.Unmarshal(data, &encoded); err == nil {
		h.microseconds, err = hdrhistogram.Decode([]byte(encoded.HDR))
	}
	return err
}

// Unbounded is the bound of the last of Buckets.
const Unbounded = math.MaxInt32

// Buckets maps upper bounds in microseconds to cumulative counts, as in a
// Prometheus histogram.
type Buckets map[int64]int64

// FormatQuantile returns the bound of the bucket that contains quantile.
func (b Buckets) FormatQuantile(quantile float64) string {
	var previous int64
	for _, bound := range slices.Sorted(maps.Keys(b)) {
		if bound == Unbounded {
			break
		}
		if previous = bound; float64(b[bound]) >= quantile*float64(b[Unbounded]) {
			return fmt.Sprintf("≤ %g ms", float64(bound)/1000)
		}
	}
	return fmt.Sprintf("> %g ms", float64(previous)/1000)
}
