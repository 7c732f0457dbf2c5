# Drivers for stock vLLM and SGLang

## Problem

A turn must continue on another server from its tokens, with the server's own template, parsers and
grammars. In the sources of vLLM 0.36.0 and SGLang 1.0.2, no endpoint takes a turn's earlier output.
Passed as prompt, it is invisible to the grammar, to two penalties and to the streaming parsers. The rejected
options follow from those sources, and were not run unless they have a figure.

## Grammars

| Option | Result |
|---|---|
| Start the grammar again | A second `{` in the middle of the document |
| Continue without it | No guarantee of a valid answer |
| Send Tandem's GBNF of the rest, as for llama.cpp | It would stream, but replace the server's schema support and the model's call format. Not built. |
| vLLM's `trace_decode_token_ids` | Refused with structured outputs, and ends with the trace |
| **Hold the constrained part until the turn ends** | Chosen. Reasoning still streams. |

The parsers withhold a grammar's first tokens, so a chunk without output may already be inside it. vLLM's
driver therefore releases a chunk of a constrained turn only once a later one has unconstrained output.

## vLLM's parsers

`/inference/v1/generate` streams token IDs with parsed output, so a turn without a fault costs no further
request. After a failover those parsers have seen the earlier output only as prompt.

| Option | Result |
|---|---|
| Trust them | Wrong inside a character, a tag or a call |
| `/derender` for each token | It replays the whole output: 14 ms after 300 tokens and 28 ms after 550 (measured once), in the interpreter that serves all streams |
| **`/derender` until both agree on one batch** | Chosen. `check-engine` made 128 replays for 131 turns, nearly all of them restores. |

Inside a call they never agree. Replays then pause for four times their duration, and once a batch
exceeds 100 tokens the rest is parsed once, at the end.

## SGLang's parsers

No endpoint streams both token IDs and parsed output. `/generate` also repeats the whole output in each
event, unless the server has a flag. Chat's log probabilities have no IDs.

The driver streams `/v1/completions` and cuts the text at `<think>`, `</think>` and the tag that starts a
call. It takes that tag from the template, and has the server's parsers confirm all three. The server parses
the calls at the end. A constrained answer comes from `/v1/chat/completions` with `input_ids`.

Wrong guesses and failures:

- With `input_ids` that end after `</think>`, the grammar never started: the scheduler waits until it
  generates that token. The driver now cuts before it.
- Handing over at a call's tag was rejected. Sampling that tag again would square the probability of a call.
- An event's token IDs can be ahead of its text, because the server shares a list across an `await`. A
  continuation inside a character then repeated a word. The event's usage count is in step with the text.
- A token ID outside the vocabulary crashed the scheduler, so the driver checks IDs with `/detokenize`.
- A prompt of zeros is "empty", so a node's probe failed forever after a freeze. The probe now uses ones.
- `/health` takes at least a second, so the driver checks `/ready`. It uses `/health` only as a sign of progress
  while a chat parser sends nothing.
- One seeded request moves the whole batch from FlashInfer's sampler to a full sort (read, not measured).

## Control tokens

Both servers find control tokens anywhere in the rendered prompt, including a client's text. The driver splits
such text with three control tokens, and removes those from the result. Ordinary text as a separator could
merge with its neighbours. This covers the template's control tokens and those of the form `<|name|>`.

## Tests

No small trained model that reasons and calls tools was available. `scriptedmodel` sets the weights of a Llama
so that each token selects the next. The tests compare a turn with the server's own API, continue it after
every chunk, and pause streams at exact words before they kill or freeze a node or a server.

## Cost

Measured with `BenchmarkStockServer`, the scripted model and no parsers. The server and a cluster of three nodes
shared four cores of a heavily loaded machine. Each cell has three alternating runs; times are medians of 21.

| | vLLM | SGLang |
|---|---|---|
| Added first-token time at 58 tokens, ms | 10.8, 10.7, 11.1 | 10.8, 11.5, 13.2 |
| At 1,738 tokens | 12.9, 13.6, 12.3 | 12.7, 14.8, 13.5 |
| At 28,622 tokens | 22, 21, 21 | 54, 14, 23 (of 3,460) |
| Throughput of one client, % | 90, 110, 103 | 86, 100, 99 |
| Of eight clients | 105, 108, 102 | 104, 83, 141 |

**The goal of 5 ms is missed.** A plain client that renders and then generates was 1 to 5 ms slower than one chat
request for short prompts, and 10 to 19 ms at 32,000 tokens. The rest is Tandem's own path. The second request is
inherent, because the log must have the prompt's tokens. The noise in throughput exceeds the goal's 2%.
