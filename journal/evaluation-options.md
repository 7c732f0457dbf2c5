# Options for evaluation and RL jobs

## Problem

At b77dc05, `logprobs`, `n`, `return_token_ids`, `min_tokens`, `stop_token_ids` and `logit_bias` were refused, as was `ignore_eos` for every model that ends its turns. aiperf and guidellm fix their output length with two of these, and guidellm also needs `/health`. The semantics follow vLLM 0.36's source.

## Log probabilities

They are part of the token's log entry, so they commit with it. Computing them again after a failover was not an option: an inexact engine would change them, and a keyed retry reads no engine. An entry kind of their own was rejected because gateways receive only events. They are encoded as one more delta, which nodes of 369a5d5 copy unread.

A token with 20 alternatives takes 310 bytes of log instead of 12. Memory accounting follows the log's real size, but reservations and the `context-bytes` quota still assume 24 bytes. A turn with 20 alternatives filled its log after 199,149 tokens. The first version let such a turn continue a session whose log was nearly full, so it would have ended early with `length`; the estimate for a continuation now includes them.

## Engines that lack an option

Engines ignore unknown parameters, so each lists its features, and the gateway refuses an option unless all nodes of the model have it. Routing such requests to the capable nodes would serve them during a rollout, but a session then has too few candidates for a repair. The features are also part of a running turn's `Requirement`, so a node that is rolled back meanwhile does not join it.

## Choices

| Design | Result |
|---|---|
| One session with n sequences | Not built. The log, the blocks, admission and failover all assume one context. |
| n sessions, all admitted before the response starts | Not built. An `n` above the capacity or the tenant's streams never starts, two such requests can hold each other's slots, and finished choices are billed for a 503. |
| n sessions, started one after another | Built. The core only learns that a later choice's input is not billed. |

The later choices start once the first has a token, so the usual prefix lookup finds its blocks. They rank as next turns in the queue. One that is refused for capacity or quota is tried again when an earlier one ends.

Measured on 4 nodes that share 2 cores, with the fake engine at 200 tokens a second, 10,000 of prefill, 4 KiB blocks and 16 output tokens. Each cell has the range of three runs, and the tokens prefilled as a multiple of the prompt.

| Prompt tokens | n = 1 | n = 8 | n = 64 |
|---|---|---|---|
| 20 | 0.09 s | 0.11 to 0.12 s, 3.9 | 0.33 to 0.40 s, 27 |
| 200 | 0.10 s | 0.13 to 0.14 s, 1.5 | 0.24 to 0.29 s, 5.6 |
| 2,000 | 0.28 s | 0.30 to 0.31 s, 1.02 | 0.46 to 0.51 s, 1.22 |
| 20,000 | 2.08 s | 2.12 to 2.13 s, 1.00 | 2.56 to 2.69 s, 1.02 |

Each choice computes the prompt's last, incomplete block again, which explains the short prompts.

Twelve concurrent requests with n = 8 on 4 nodes with `--max-streams 12` returned the same tokens and log probabilities with and without a node's SIGKILL, and their usage records summed to the responses' usage. With `--queue-timeout 0`, one of 24 requests got a 503 after two of its choices had been billed.

## Prompt tokens

`return_token_ids` reads them from the turn's log, in the reply that accepts it. A second rendering would have doubled the tokenizer's work, and a template with a date could have given other tokens to a retry. `/tokenize` is the existing count with the same field. With the fake engine it took 1 to 2 ms for 20 tokens, 14 to 28 ms for 100,000, and 153 to 218 ms for a million.

## Cost

CPU microseconds for each streamed chat token, measured on 3 unpaced nodes and a gateway that share 2 cores of a busy machine. The versions ran alternately, three times each.

| Request | Gateway | Nodes | Bytes sent |
|---|---|---|---|
| No option, before | 1.07 to 1.10 | 4.8 to 5.2 | 202 |
| No option, after | 0.90 to 1.09 | 4.2 to 4.9 | 202 |
| `return_token_ids` | 1.0 to 1.3 | 3.7 to 4.7 | 227 |
| `logprobs` | 1.8 to 2.0 | 4.0 to 4.6 | 337 |
| `top_logprobs` 20 | 11.4 to 11.6 | 15.4 to 16.1 | 1,852 |

A whole request of one token took the gateway 1.02 to 1.19 ms before, and 0.97 to 1.02 ms after.

## Load generators

aiperf 0.13.0 and guidellm 0.8.1 each ran against all three OpenAI endpoints. Leaving `min_tokens` out of Responses was a wrong guess: aiperf sends it there too. Its `--use-server-token-count` finds no usage in a response that ends at its token limit, because it reads only `response.completed`.
