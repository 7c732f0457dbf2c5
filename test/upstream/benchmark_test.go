package upstream

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

const roundCount, firstTokenSampleCount = 3, 15

// newBenchmarkRequest states each sampling option, because a server has its own defaults.
func (c *testCluster) newBenchmarkRequest(question string, maxTokens int) object {
	return object{
		"model": c.model, "messages": newQuestion(question), "max_tokens": maxTokens, "stream_options": object{"include_usage": true},
		"temperature": 0, "top_k": 40, "top_p": 0.95, "min_p": 0.05,
	}
}

// listEndpoints returns the URL of Chat Completions at the first server, and at Tandem.
func (c *testCluster) listEndpoints() [2]string {
	return [2]string{c.servers[0].getURL() + "/v1/chat/completions", c.url + "/v1/chat/completions"}
}

// measureFirstToken logs the median times to the first token of body, whose prompt is cached. The endpoints
// alternate. With isConversation each request is the next turn of the last, and otherwise it starts a session.
func (c *testCluster) measureFirstToken(body object, isConversation bool) {
	for range roundCount {
		body := maps.Clone(body)
		var delays [2][]time.Duration
		var promptTokens [2]int
		for range firstTokenSampleCount {
			_, err := readAnswer(c.t.Context(), c.listEndpoints()[0], maps.Clone(body), nil) // Otherwise only the first endpoint would prefill.
			mustSucceed(c.t, err)
			for index, url := range c.listEndpoints() {
				time.Sleep(20 * time.Millisecond)
				start := time.Now()
				result, err := readAnswer(c.t.Context(), url, maps.Clone(body), nil)
				mustSucceed(c.t, err)
				delays[index], promptTokens[index] = append(delays[index], result.arrivalTimes[0].Sub(start)), result.usage.PromptTokens
			}
			if isConversation {
				body["messages"] = append(body["messages"].([]object), object{"role": "assistant", "content": "OK"}, object{"role": "user", "content": "Go"})
			}
		}
		getMedian := func(index int) float64 {
			return slices.Sorted(slices.Values(delays[index]))[firstTokenSampleCount/2].Seconds() * 1000
		}
		c.t.Logf("first token after %v prompt tokens, conversation %v: %.1f ms directly, %.1f ms through Tandem", promptTokens, isConversation, getMedian(0), getMedian(1))
	}
}

// sendBatch sends body from clientCount clients at once, and returns the number of their tokens.
func (c *testCluster) sendBatch(url string, body object, clientCount int) int64 {
	var clients errgroup.Group
	var tokenCount atomic.Int64
	for range clientCount {
		clients.Go(func() error {
			result, err := readAnswer(c.t.Context(), url, maps.Clone(body), nil)
			if err == nil {
				tokenCount.Add(int64(result.countOutputTokens()))
			}
			return err
		})
	}
	mustSucceed(c.t, clients.Wait())
	return tokenCount.Load()
}

// measureThroughput logs the tokens a second of clientCount clients, each of which sends body requestCount
// times. The endpoints alternate after each request, because a shared machine's speed changes within seconds.
func (c *testCluster) measureThroughput(body object, clientCount, requestCount int) {
	c.sendBatch(c.listEndpoints()[0], body, clientCount) // This fills the server's cache.
	for range roundCount {
		var tokenCounts, seconds [2]float64
		for range requestCount {
			for index, url := range c.listEndpoints() {
				start := time.Now()
				tokenCounts[index] += float64(c.sendBatch(url, body, clientCount))
				seconds[index] += time.Since(start).Seconds()
			}
		}
		directRate, rate := tokenCounts[0]/seconds[0], tokenCounts[1]/seconds[1]
		c.t.Logf("%d clients: %.1f tokens/s directly, %.1f through Tandem (%.1f%%)", clientCount, directRate, rate, 100*rate/directRate)
	}
}

func newLongQuestion(sentenceCount int) string {
	var text strings.Builder
	for index := range sentenceCount {
		fmt.Fprintf(&text, "The crew of ship %d logged %d hours of rain before noon.\n", index, index*index%23)
	}
	return text.String() + "Write a long story about these ships."
}

// Run it with -benchtime 1x -v.
func BenchmarkLlamaServer(b *testing.B) {
	b.Run("first token", func(b *testing.B) {
		servers := startLlamaServers(b, 1, llamatest.RandomModel, "--parallel", "1", "--ctx-size", "32768", "--override-kv", "llama.context_length=int:32768")
		c := startCluster(b, servers)
		for _, sentenceCount := range []int{0, 100, 700} {
			body := c.newBenchmarkRequest(newLongQuestion(sentenceCount), 2)
			c.measureFirstToken(body, false)
			c.measureFirstToken(body, true)
		}
	})
	for _, sentenceCount := range []int{0, 40} {
		b.Run(fmt.Sprintf("throughput after %d sentences", sentenceCount), func(b *testing.B) {
			c := startCluster(b, startLlamaServers(b, 1, llamatest.TrainedModel))
			body := c.newBenchmarkRequest(newLongQuestion(sentenceCount), 100)
			c.measureThroughput(body, 1, 8)
			c.measureThroughput(body, 4, 2)
		})
	}
}
