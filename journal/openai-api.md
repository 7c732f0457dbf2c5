# The OpenAI-compatible API

> **Partly replaced** by [agent-apis.md](agent-apis.md): branches, retries, sampling options and the default token limit.

Three requirements pull against each other: a customer changes only a base URL; an option that cannot
be honoured is refused by name; and a broken stream never looks finished. Gateways also keep no state.

Timings are from a 32-core EPYC machine that other work had overloaded (load average up to about 90),
so they are upper bounds. "Seven clients" are `openai` 7.83 and `@langchain/openai` 1.9 on both
endpoints, and three providers of Vercel's `ai` 7.1.

## Where a response lives

A table from response IDs to turns would need an etcd write for each turn, and turns must work while
etcd is down. So the ID is the address, `resp_SESSION_AFTER`, and the echoed options and the creation
time are the turn's metadata in the replicated log. The tenant is part of the lookup key and not of
the ID, which makes another tenant's ID a plain 404.

No SDK sends an idempotency key, but this gives one for free: a retry with `previous_response_id` names
the same turn and gets the same response. It also made a trap. A client's timeout cancels the turn, the
SDK retries, and the replay is a truncated text with status 200. That one repetition is now refused.

**Branches are refused.** A session is linear. The gateway cannot rebuild a prefix as a new session,
because it cannot read inputs back, and generated text does not tokenize to the generated tokens. A real
branch needs shared blocks in the protocol. For the same reason a response cannot be removed from the
middle of a chain. Deleting the whole session instead would destroy the live conversation of a client
that deletes old responses as it goes, so only the latest response can be deleted.

**Item references are read, not continued.** Vercel's SDK sends its history as references. A request
whose prefix matches a stored chain could become that chain's next turn, with no prefill. It was not
built: the same request would give different text depending on whether the chain was still open.
References are read one after another; 50 add 62 to 74 ms to a request of 10 to 12 ms (measured).

## Resume always replays from the first token

One event for each token would make the sequence number a function of the event ID, and a resume a
seek. But the last four events repeat the whole text, and a stop string makes each delta depend on
earlier tokens. The gateway needs the whole turn anyway, so it encodes from the start and omits what
the client has.

| Measured, three runs, JavaScript client | 1,000 tokens | 216,000 tokens (90 minutes) |
|---|---|---|
| Resume near the end | 7 to 11 ms | 164 to 268 ms |
| Replay of all events | 7 to 16 ms | 320 to 394 ms |

The cost is that a streamed response keeps its text on the gateway, 5 bytes for each fake token.

An error event repeats the previous sequence number. With a number of its own, a client that resumed
after it would skip the real event of that number.

## Failures that looked like success behind nginx

nginx 1.22 speaks HTTP/1.0 upstream by default. Such a body ends with its connection, so nginx turns
an upstream's death into a clean end. Each remedy was removed once to see whether it is needed:

| Measured: clients that raise, of seven | Direct | Behind nginx |
|---|---|---|
| Stream, gateway killed, ordinary close | 7 | **1** |
| The same with `SO_LINGER` 0 during the stream, so that the kernel sends a reset | 7 | 7 |
| Late failure of a request that is not streamed: valid error JSON, then abort | 7 | **5** |
| The same without the last brace | 7 | 7 |

The two silent clients of the third row were the official SDK's: it returns any JSON of a 200.

That late failure exists because of padding. nginx gives up after 60 s without a byte, and Node's
`fetch` after 300 s without headers, upon which the SDKs repeat the POST. At 40 tokens a second, that
is 2,400 and 12,000 tokens. Sending the status at once would take the error status from every failure,
so it goes out after 20 s, followed by spaces. A request of 13,000 tokens took 325 s and reached all
seven clients, directly and through nginx (measured once).

## Turns without a reader

The first version used the session API's timeouts unchanged, which was wrong in both directions. A
background response was cancelled by the abandon timeout (reproduced with the Go SDK). The chat
completions of a killed gateway, which nobody can resume, would keep their blocks for an hour. A
gateway that stays attached as a reader would fix the first only until it dies. The turn therefore
carries a `wire.Lifetime` in the log, and the owner applies it.

## The default token limit

No SDK sends a limit, admission reserves memory for it, and the fake model never stops by itself.

| Default (computed: 64 KiB blocks, 40 tokens/s) | Reserved on each replica | Duration |
|---|---|---|
| The context limit | 4 GiB | 7.3 h |
| 16,384 | 64 MiB | 6.8 min |
| **1,024** | 4 MiB | 26 s |

## `temperature` and `top_p`

The engine interface has a seed and no other sampling parameter. By the rule, both should be refused.
But very many programs set one of them, and would fail on their first request. They are the one
exception: accepted, not applied, and disclosed in `Tandem-Ignored-Options` and as `null` in the
response. The line is whether a program can rely on the result: `n`, `logprobs`, a JSON format and a
forced tool change its shape, and are refused. Penalties are refused too, since few programs set them.

The fake model samples uniformly, so no positive temperature would change its distribution. For a real
engine this is a gap, and the parameters should then be saved with the turn and passed to it.

## Cost

Measured with `go test -bench . ./internal/gateway/openai`, three runs:

| | Time | Bytes |
|---|---|---|
| Chat chunk | 41 to 64 ns | 185 |
| Response delta | 110 to 152 ns | 215 |
| Either, with four stop strings | 216 to 273 ns | |
| Parse and render 200 messages (about 100,000 tokens) | 11 ms | 426,000 |

A token allocates nothing, apart from the amortized growth of a response's text. These costs are small
beside a socket write, so the stop filter is a plain scan and not an automaton.

Requests are decoded into generic JSON values, because the schema is full of unions and a refusal should
name an exact path such as `messages[2].content[0].type`. A 25 MiB body of `{}` would become millions of
maps, so the values are counted before they are decoded.
