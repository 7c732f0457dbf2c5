# An engine for servers that already run

## Problem

Tandem could not be put in front of an existing server: each engine had to hand over its cache. A stock server offers only HTTP, so a turn must continue on another server from its tokens, also inside reasoning, a tool call, a JSON answer or a character.

## Decisions

### Placeholder blocks

The node's prefix lookup, its choice of a node for a conversation and `cached_tokens` all rest on blocks. A second, blockless path through the node was rejected unbuilt. The engine instead appends 16 empty bytes for each 64 tokens that its server has computed, and declares `Info.IsLogOnly`. The node needed one changed condition. At first `cached_tokens` was therefore an assumption, which a [review](#review) corrected.

### A chunk is atomic, although the log is not

A log can end at any token. A driver can continue only after a whole *chunk*: the tokens of one character, of one step, or everything that it has held back because its server cannot resume a grammar.

| Option (compared by reasoning) | Why not |
|---|---|
| Commit a batch of tokens atomically | It changes `Append`, the limits and the takeover, for one engine. |
| Put the output on the chunk's last token, and generate again after an interruption | The log keeps tokens that the next server must not see, and usage counts them. |
| **Put the output on the first token, and the rest of the chunk in each token's state** | Chosen |

The successor emits the remaining tokens without a server. The state has up to 100 of them. A longer chunk that ends the turn needs only their number. Two cases remain that fail explicitly, if the log ends inside them: the start of a longer chunk that does not end the turn, and output of over 64 KiB that is divided among several tokens.

### llama-server gets the grammar of the rest

Its tool and reasoning parsers run only in the chat endpoints. Those take messages, which the log does not have, continue only from text, and send no token IDs for output that the parser withholds. So this driver does not use the server's parsers. It fetches the vocabulary and the template, and reuses the renderer, the schema compiler and the parser of `--model`. The price is one format for tool calls and reasoning.

Holding a JSON answer back until it is complete would have worked. But the state of Tandem's grammar is itself a grammar, so `FormatGBNF` exports what may still follow, and the output streams through a failover. Two things were needed:

- Bounded numbers were an infinite tree of digits. Prefixes with the same remaining range and remainder now share a state. `multipleOf: 1234567` is still too large, and gets a 400. Its refusal took 6 s with only a limit on bytes, and 0.3 s with one on expansions.
- GBNF counts code points, so sequences of UTF-8 bytes are converted back to ranges. Counted repetitions are unrolled in blocks of 128, because the server limits `{m,n}`.

### What llama-server b9222 does

The first was read in the source of nearby releases, and all were observed.

| Behavior | Consequence |
|---|---|
| It sends no event for a token that ends inside a character, only the count and the joint text later. | The driver searches the vocabulary for that many tokens with that text. |
| It runs a chat parser even in `/completion`, and answers 500 once the output has invalid UTF-8. | A random model failed on every server in turn, with `restore_failed`. The driver passes an empty `chat_parser`. |
| It silently ignores a grammar that it cannot parse. | The driver checks each token itself, and repeats the request from the last valid one. |
| It closes a stream's connection without announcing that. | Streams use a connection each. |
| By default its four slots share one context, and an overflow ends all requests with a 500. | A failover would cause the next. `tandem check-engine` showed it. The driver continues those turns one at a time. |
| It reports no token attributes. | Control tokens are those whose text tokenizes differently with `parse_special`. |

Only byte-level BPE vocabularies have been tested.

### Failure detection

A broken stream is followed by a health check. If that fails too, the whole engine fails, so the turn's input is not blamed. A first version still blamed it at times, when the cancelled requests reported before the scheduler had ended.

A frozen process is noticed after 3 s without output or a reply, counted in ticks so that the node's own stall is excluded. A shorter time would risk the prefill of all contexts whenever a Python server's event loop tokenizes a long input.

A server that answers but generates nothing is harder, because most send nothing during a prefill. The first guess allowed 2 ms a token. SmolLM2 on one core of conda-forge's build took 33 ms for each of a short prompt, so it became 50 ms, for at most 10 minutes. Only a request that started before the silence extends the timeout; otherwise new arrivals would excuse a stuck server forever.

### Shortest first

Servers prefill in the order of arrival, so the engine starts at most 8,192 tokens of resumed turns at once, and keeps the others sorted. A longer one waits 50 ms for the rest of its node's turns to arrive. The spread over survivors needed no code: of 20 streams, two survivors resumed 10 each. The gain of the order was not measured; a test on a simulated clock checks it.

## Measurements

All were taken on three cores of a machine with a load average of 70 to 200, so they are noisy. These are the ranges of three runs against one `llama-server` with one thread. Prompts were cached.

| Measured | Directly | Through Tandem |
|---|---|---|
| SmolLM2, tokens a second of one stream | 33 to 38 | 99% to 114% |
| Of four streams | 32 to 36 | 97% to 102% |
| Of one stream after a prompt of 40 sentences | 10 | 99% to 100% |
| A tiny model's first token in a new session, 40 / 4,000 / 28,000 tokens | 4 / 20 / 127 ms | 5 / 8 to 10 / 16 to 32 ms more |
| In a later turn, 300 / 4,200 / 28,500 tokens | 6 / 23 / 133 ms | 1 to 4 / 2 to 5 / 5 to 28 ms more |

- Longest gap with a tiny random model, over the three APIs and two runs: 29 to 173 ms after the server's crash, 7 to 319 ms after the node's, 11 to 33 ms in a drain, 3.0 s after the server's freeze, and 0.13 to 1.7 s after the node's.
- Throughput in runs of about 8 s for each endpoint varied from 82% to 143%. Alternating after each request gave 97% to 114%, and no loss is visible within that noise.
- A new session's first token took 5 ms more, and 8 to 9 ms at a higher load. The fake engine then took 8 ms for a new session and 4 ms for a later turn, so the session's creation is the likely cause, not the driver.
- At 28,000 tokens it took 5 to 32 ms more. The token IDs cross HTTP twice as JSON, which was not profiled. A cache of tokenized messages would make later turns faster than the server itself, but `Render` does not know the tenant, so its timing would reveal another's text.
- A first benchmark showed later turns 14 times *faster* through Tandem. The direct request had gone first, and had filled the cache.

## Codex

No model that can call tools was available: Qwen2.5-0.5B and Qwen3-0.6B were refused. `TestLlamaServerKillDuringCodexToolLoop` therefore runs a random model, and a proxy that forces three calls of an MCP tool and then an answer. It also replaces the tools, and removes Codex's instructions, with which the test exceeded its three minutes. The server that generates the second call gets SIGKILL at its first arguments. Codex finishes without repeating a request, and all arguments are intact. That shows the protocol, not a model's choice to call a tool.

## Review

An independent model-run review changed these.

**Other formats.** A model such as gpt-oss would have returned its reasoning and channel names as the answer, and Llama 3 its calls as text. The driver now examines the template, and refuses those requests. Of 118 templates in TRL 1.21.1, 62 are accepted in full, 29 without optional tool calls, and 22 only for text completions. Five do not compile. A call that starts with `<tool_call>` in another syntax, as for GLM, is accepted, because the grammar takes over at that tag. None of those models was run. One whose template does not mention its reasoning, such as Phi-4-mini-reasoning, returns it as text. `--model` refuses only foreign reasoning. It briefly refused tools too, which broke documented use: its prompt describes `<tool_call>` instead of the template's own format, so a model that follows the prompt works.

**`cached_tokens`.** With `--no-cache-prompt`, a repeated prompt was billed as cached. The node now lowers its figure to the server's. It never raises it, because that would reveal another tenant's prefix.

**The shared prompt cache** stays, as an expected failure. The options were compared by reasoning:

| Option | Why not |
|---|---|
| `cache_prompt` only if the tenant has a known prefix | The server then still matches beyond that prefix. |
| The driver assigns slots to tenants | Several nodes may drive one server, which also moves prompts between its slots and its memory. |
| No cache from the second tenant on | One client could slow all others, and a restarted node forgets the first. |
