package caching_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// BenchmarkDiskResume resumes contexts of 100,000 tokens that take over five times the memory of
// each of two nodes, beside running streams. Each resume follows an equally long window without
// disk traffic. It needs 15 GB in TMPDIR. Run it with -benchtime 34x.
func BenchmarkDiskResume(b *testing.B) {
	const contextCount, contextTokens, window = 17, 100_000, 1500 * time.Millisecond
	c := startClusterWith(b, cluster.Options{
		Directory: b.TempDir(), NodeCount: 2, NodeMemoryBytes: 1280 << 20, NodeArguments: []string{"--instant-prompts", "--cache-size=10GiB"},
	})
	sessions, err := client.New(client.Config{Gateways: []string{c.Gateways[0].URL}})
	c.checkError(err)
	// readTurn returns the time of the turn's only token.
	readTurn := func(stream *client.Stream, err error) (tokenAt time.Time) {
		c.checkError(err)
		for event, err := range stream.Events() {
			c.checkError(err)
			if event.Done == nil {
				tokenAt = time.Now()
			}
		}
		return tokenAt
	}
	for index := range contextCount {
		readTurn(sessions.CreateSession(b.Context(), client.CreateRequest{ID: fmt.Sprint(index), Model: fake.Model, Prompt: generateText(index, contextTokens), MaxTokens: 1}))
	}
	var resumes, quietGaps, busyGaps []time.Duration
	for turnIndex := 0; b.Loop(); turnIndex++ {
		quietGaps = append(quietGaps, c.measureGaps(sessions, func() { time.Sleep(window) })...)
		busyGaps = append(busyGaps, c.measureGaps(sessions, func() {
			start, turn := time.Now(), client.TurnRequest{After: uint64(2 + 2*(turnIndex/contextCount)), Input: "next", MaxTokens: 1}
			resumes = append(resumes, readTurn(sessions.StartTurn(b.Context(), fmt.Sprint(turnIndex%contextCount), turn)).Sub(start))
			time.Sleep(window - time.Since(start))
		})...)
	}
	for name, durations := range map[string][]time.Duration{"resume": resumes, "quiet-gap": quietGaps, "busy-gap": busyGaps} {
		slices.Sort(durations)
		for _, permille := range []int{500, 990, 999} {
			b.ReportMetric(durations[len(durations)*permille/1000].Seconds()*1000, fmt.Sprintf("%s-p%v-ms", name, float64(permille)/10))
		}
	}
	b.ReportMetric(c.sumNodeMetric("blocks_rebuilt_total"), "blocks-rebuilt")
	b.ReportMetric(c.sumNodeMetric("disk_blocks_read_total"), "blocks-read")
}

// measureGaps returns the times between the tokens of several streams that run during action.
func (c *testCluster) measureGaps(sessions *client.Client, action func()) []time.Duration {
	const streamCount = 24
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var group sync.WaitGroup
	gaps := make([][]time.Duration, streamCount)
	for index := range gaps {
		id := fmt.Sprint("stream-", time.Now().UnixNano())
		stream, err := sessions.CreateSession(ctx, client.CreateRequest{ID: id, Model: fake.Model, Prompt: id, MaxTokens: 800})
		c.checkError(err)
		defer func() { c.checkError(sessions.DeleteSession(c.t.Context(), id)) }()
		group.Go(func() {
			var previousAt time.Time
			for event, err := range stream.Events() {
				if err == nil && event.ID > 1 {
					gaps[index] = append(gaps[index], time.Since(previousAt))
				}
				previousAt = time.Now()
			}
		})
	}
	action()
	cancel()
	group.Wait()
	return slices.Concat(gaps...)
}
