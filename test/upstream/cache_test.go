package upstream

import (
	"fmt"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

// sendLongPrompt returns the usage of a prompt that is the same in each call.
func (c *testCluster) sendLongPrompt(salt string) usage {
	body := object{
		"model": c.model, "messages": newQuestion(strings.Repeat("A long question. ", 50)), "max_tokens": 2,
		"stream_options": object{"include_usage": true}, "cache_salt": salt,
	}
	result, err := readAnswer(c.t.Context(), c.url+"/v1/chat/completions", body, nil)
	mustSucceed(c.t, err)
	return result.usage
}

// sendCachedPrompt returns the cached_tokens of sendLongPrompt.
func (c *testCluster) sendCachedPrompt(salt string) int {
	return c.sendLongPrompt(salt).Details.CachedTokens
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
	countPrefilledTokens := func() int { return int(fetchMetric(t, servers[0].getURL(), "llamacpp:prompt_tokens_total")) }
	for index := range 2 {
		previousCount := countPrefilledTokens()
		promptTokens := c.sendLongPrompt(fmt.Sprint(index)).PromptTokens
		if count := countPrefilledTokens() - previousCount; count < promptTokens || promptTokens == 0 { // The nodes' probes count too.
			t.Errorf("scope %d has prefilled %d of %d tokens", index, count, promptTokens)
		}
	}
	waitUntil(t, "a repeated prompt without a scope has cached tokens", func() bool { return c.sendCachedPrompt("") > 0 })
}
