# An upstream server's cache: who may use it, and what is billed

## llama-server cannot divide its cache

A prefill's duration confirmed a guess of another tenant's prompt. The options were compared by reasoning, in addition to [three earlier ones](upstream-engine.md#review).

| Option | Result |
|---|---|
| Turn the cache off only when another scope has a longer match | The slow answer then confirms the guess. |
| Start each prompt with tokens of its scope | It changes the model's output. |
| **Only requests without a tenant and a `cache_salt` reuse a prefix** | Chosen. It needs no state, so it holds for several nodes on one server, and after a restart. |

With API keys, each turn therefore prefills its whole context. `--upstream-shared-cache` is for tenants who trust each other. A turn's own repeated request may use the cache, because its first one has just filled it.

The server keeps a prompt even with `cache_prompt: false`. Without keys, a request without a salt can so still find a salted prompt, and `cache_salt` stays in `Tandem-Ignored-Options`. The time of the server's own copying between slots and its memory was not measured.

## `cached_tokens` of vLLM and SGLang

In the sources of vLLM 0.36.0 and SGLang 1.0.2, the streams that the drivers use state the count only after the last token. The engine now releases that token at the end of the stream, with the count. SGLang needs `return_cached_tokens_details`. vLLM needs `--enable-prompt-tokens-details`, and without it no token counts as cached, as in its own API.

A turn that is cancelled, ends at a stop string or fails over never gets the count. So it keeps the node's estimate, which is too high only after an eviction.

| Option for those turns (compared by reasoning) | Why not |
|---|---|
| Count nothing as cached | Each turn with a stop string would pay the full price for a prefix that was cached. |
| A request for one token first | It adds a step to each first token, and doubles the prefill of a server without a cache. |

`TestInterruptedTurnHasTheServersCachedTokens` is expected to fail.
