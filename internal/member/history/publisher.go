package history

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"time"
)

const (
	// maxStoredCount limits each list of a stored history to about 10 kB.
	maxStoredCount = 64
	// minWriteInterval limits the writes that a burst of severe events causes.
	minWriteInterval = 250 * time.Millisecond
	writeTimeout     = time.Second
)

// Writer stores the JSON encoding of a member's Summaries outside the member.
type Writer interface {
	WriteHistory(ctx context.Context, value []byte) error
}

// publisher copies the summaries of a Recorder to a Writer.
type publisher struct {
	recorder *Recorder
	writer   Writer
	written  []byte
}

// StartPublisher writes the summaries to writer when they have changed: at once after a
// severe event, and otherwise once in each Resolution. stop writes them a last time.
func (r *Recorder) StartPublisher(writer Writer) (stop func()) {
	p := &publisher{recorder: r, writer: writer, written: []byte("{}")}
	severeEvents, stopping, stopped := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	r.mutex.Lock()
	r.severeEvents = severeEvents
	r.mutex.Unlock()
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stopping:
				p.publishSummaries()
				return
			case <-severeEvents:
				p.publishSummaries()
				time.Sleep(minWriteInterval)
			case <-time.After(Resolution):
				p.publishSummaries()
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

// publishSummaries leaves a failed write to its next call.
func (p *publisher) publishSummaries() {
	summaries := p.recorder.GetSummaries()
	summaries.Events = compactSummaries(slices.DeleteFunc(summaries.Events, func(summary Summary) bool { return summary.Kind == Shortage }))
	summaries.TenantEvents = summaries.TenantEvents[:min(len(summaries.TenantEvents), maxStoredCount)]
	value, err := json.Marshal(summaries)
	if err != nil || bytes.Equal(value, p.written) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	if p.writer.WriteHistory(ctx, value) == nil {
		p.written = value
	}
}

// compactSummaries keeps every count. It gives up exact times, and then peers, until at most
// maxStoredCount summaries remain, or one for each kind and cause.
func compactSummaries(summaries []Summary) []Summary {
	for _, interval := range []time.Duration{Resolution, time.Minute, 0} {
		if summaries = MergeSummaries(summaries, interval); len(summaries) <= maxStoredCount {
			return summaries
		}
	}
	for index := range summaries {
		summaries[index].Peer = ""
	}
	return MergeSummaries(summaries, 0)
}
