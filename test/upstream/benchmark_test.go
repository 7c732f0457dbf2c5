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

// measureThroughput logs the tokens a second of clientCount clients, each of which sends body requestCount times.
func (c *testCluster) measureThroughput(body object, clientCount, requestCount int) {
	for round := range 1 + roundCount {
		var rates [2]float64
		for index, url := range c.listEndpoints() {
			var clients errgroup.Group
			var tokenCount atomic.Int64
			start := time.Now()
			for range clientCount {
				clients.Go(func() error {
					for range requestCount {
						result, err := readAnswer(c.t.Context(), url, maps.Clone(body), nil)
						if err != nil {
							return err
						}
						tokenCount.Add(int64(result.countOutputTokens()))
					}
					return nil
				})
			}
			mustSucceed(c.t, clients.Wait())
			rates[index] = float64(tokenCount.Load()) / time.Since(start).Seconds()
		}
		if round == 0 {
			continue // It has filled the server's cache.
		}
		c.t.Logf("%d clients: %.1f tokens/s directly, %.1f through Tandem (%.1f%%)", clientCount, rates[0], rates[1], 100*rates[1]/rates[0])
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
	b.Run("trained model", func(b *testing.B) {
		c := startCluster(b, startLlamaServers(b, 1, llamatest.TrainedModel))
		for _, sentenceCount := range []int{0, 40} {
			body := c.newBenchmarkRequest(newLongQuestion(sentenceCount), 100)
			c.measureThroughput(body, 1, 3)
			c.measureThroughput(body, 4, 2)
		}
	})
}
