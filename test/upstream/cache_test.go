package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

// sendCachedPrompt returns the cached_tokens of a long prompt that is the same in each call.
func (c *testCluster) sendCachedPrompt(salt string) int {
	body := object{
		"model": c.model, "messages": newQuestion(strings.Repeat("A long question. ", 50)), "max_tokens": 2,
		"stream_options": object{"include_usage": true}, "cache_salt": salt,
	}
	result, err := readAnswer(c.t.Context(), c.url+"/v1/chat/completions", body, nil)
	mustSucceed(c.t, err)
	return result.usage.Details.CachedTokens
}

func TestLlamaServerDecidesCachedTokens(t *testing.T) {
	t.Parallel()
	cached := startCluster(t, startLlamaServers(t, 1, llamatest.RandomModel), "--upstream-shared-cache")
	waitUntil(t, "a repeated prompt has cached tokens", func() bool { return cached.sendCachedPrompt("a") > 0 })
	if count := cached.sendCachedPrompt("b"); count > 0 {
		t.Errorf("the usage reveals %d cached tokens of another cache_salt", count)
	}
	uncached := startCluster(t, startLlamaServers(t, 1, llamatest.RandomModel, "--no-cache-prompt"), "--upstream-shared-cache")
	for range 10 {
		if count := uncached.sendCachedPrompt("a"); count > 0 {
			t.Fatalf("the usage has %d cached tokens, although the server has no cache", count)
		}
	}
}

// Tenants and values of cache_salt are both parts of engine.Sequence.CacheScope.
func TestLlamaServerSeparatesCacheScopes(t *testing.T) {
	t.Parallel()
	servers := startLlamaServers(t, 1, llamatest.RandomModel, "--metrics")
	c := startCluster(t, servers)
	var prefilledCounts [2]float64
	for index := range prefilledCounts {
		c.sendCachedPrompt(fmt.Sprint(index))
		prefilledCounts[index] = fetchMetric(t, servers[0].getURL(), "llamacpp:prompt_tokens_total")
	}
	// Each restart of a stream, as after invalid UTF-8, adds a token.
	if first, second := prefilledCounts[0], prefilledCounts[1]-prefilledCounts[0]; second < first-20 {
		t.Errorf("the second scope has prefilled %v of %v tokens", second, first)
	}
	waitUntil(t, "a repeated prompt without a scope has cached tokens", func() bool { return c.sendCachedPrompt("") > 0 })
}
