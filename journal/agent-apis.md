# APIs for agents: whole conversations, typed output and a lazy parser

This replaces the decisions in [openai-api.md](openai-api.md) about branches, retries, sampling
options and the default token limit.

## The problem

Tried with real clients, the first version failed in three ways.

- A response was the next turn of a linear session, so its identity was its position. An SDK's retry
  got 400, a truncated answer, or another request's `metadata`. Earlier `instructions` stayed in force,
  and deleting a response deleted its ancestors. I had called that position a free idempotency key. It
  was the bug.
- Every option that was not implemented was refused, so Codex CLI failed on its first request. Inside
  messages the rule was the opposite, so `Content` for `content` silently dropped a message.
- No model could call a tool.

## Every request is a whole conversation

Each request of each API is now a new turn whose input is the whole list of messages. Which session
runs it is the router's decision and only a matter of cost. `previous_response_id` is resolved in the
gateway: it reads the previous turn's saved items and output, and sends the result like any other
history. Retries, branches, changed instructions and changed models need no code of their own.

The alternative was to keep appending to the session and to add a fork operation for the other cases.
That saves reading the history from a node and sending it back, but leaves two paths that must give the
same bytes. It was not built; the table at the end shows what the read costs.

- The saved items are an append-only CBOR sequence, with tools and instructions first and the output
  format last, because the log stores only what follows the common prefix with the previous turn.
- A previous response's output is passed as its generated tokens. Text does not tokenize back to them,
  so without this every turn would prefill its predecessor's answer. An `item_reference` is passed as
  text, so that it gives the same answer as the item itself.

**Tool-call IDs.** The first plan was `call_SESSION_TURN_INDEX`. But an ID goes into the next prompt,
and session IDs are random and depend on cache hits, so a seeded tool loop would have differed from its
second turn on. IDs are a hash of the input, the parameters, the seed and the position instead. The Go
SDK's test now compares a whole conversation through a kill with an undisturbed one.

## What is refused

There are three classes of options: labels (accepted), hints (accepted and named in a header) and the
rest (refused unless the value requests nothing). An unknown option that is `false` or empty requests
nothing. An unknown 0 is refused, because a misspelled `temperature` is often 0.

For the fields of a message, neither pure rule works. Refusing all unknown fields breaks SDKs, which send
their own annotations back (`parsed`, `parsed_arguments`, `index`). Ignoring all loses history. A field
is refused if its name, ignoring case and separators, is one under which some API keeps content, or if
the message would otherwise be empty. A field of content under an unheard-of name, in a message that
also has text, still passes.

## Parsing

A turn that resends 100,000 tokens should get its first token in 25 ms. Measured with
`go test -bench ParseRequest -cpu 2 ./internal/gateway/openai`, on a shared Xeon with a load average of
about 10, from the body to the operation. The text has three escapes in every 41 bytes.

| Parser | Chat, 100,000 tokens | Memory | Stored response, 100,000 | Chat, 1,000,000 | 128 tools (146 KB) |
|---|---|---|---|---|---|
| `encoding/json` into maps (three runs) | 8.6 to 9.2 ms | 4.1 MB | | | |
| Lazy slices, split by `jsontext.Decoder` (one run) | 5.0 ms | 1.6 MB | 7.7 ms | 51 ms | 3.7 ms |
| **Lazy slices, validated once** (one run) | 3.4 ms | 1.1 MB | 5.0 ms | 38 ms | 3.2 ms |

The first row includes the template, which has moved to the engine. I expected the second to take 1.6 ms,
but the decoder validates a string again at each level of nesting, at about 400 MB/s. The third validates
with `jsontext` and then only looks for delimiters; a fuzz test compares it with `encoding/json`. An
index of all tokens, as in simdjson, would save those scans too, but costs 12 bytes for every value that
nobody reads. With slices, 50,000 nested objects in an ignored field cause fewer than 20 allocations.

## Stream shapes

- A comment followed by a blank line crashes old SDKs, and a comment without one hides the next event
  from readers that split on blank lines. So each API's keep-alive is a whole event that says nothing.
- A chat error is a `data:` line without an event name, because `openai` 4.20 skips named events.
- A response that fails sends `error`, on which the SDKs raise, and then `response.failed`, which Codex
  reads. A stored response that can be resumed sends only `error`, since it has not failed.
- Items start with their first token, because their kind is not known earlier.
- Refusing a cursor past the last event needs the count of events, which depends on the text. A resume
  therefore reads the turn twice.

## What the real clients found

- Anthropic's tool runners now ask the server to hold a thread by default, which the general rule refused.
  `thread: create` is accepted and ignored, and `continue` gets `thread_not_found`, upon which the SDKs
  resend the history. That costs one refused request for each of the first turns, and no state.
- Codex offers tools that spawn agents and set goals. `fake-agent` chose a tool at random; it now calls
  the first.

## Whole requests

Each request adds about 200 tokens to a history and generates one, on three local nodes with 256-byte
blocks and `--instant-prompts`, so that prefill is nearly free. These are the medians of 15 turns (5 at the
largest size) in milliseconds, from one run at a load average of 48 on 32 cores.

| History, in tokens | 500 to 3,500 | 100,000 | 1,000,000 |
|---|---|---|---|
| Chat, first version | 4.6 | 48 | 433 |
| Chat | 2.7 | 16 | 119 |
| Messages | 3.2 | 17 | 130 |
| Responses, resent with `store: false` | 2.6 | 14 | 116 |
| Responses, resent and stored | 3.6 | 19 | 150 |
| `previous_response_id`, first version | 2.0 | 2.3 | 2.1 |
| `previous_response_id` | 3.4 | **13** | **122** |

The last row is the price of one path: a chained turn was constant, and is now linear in the history. Of
107 ms in a profile at the largest size, the API's handler took 16, the router's copy of the request 17,
the node's frame handling 13, the template 10 and the fake engine's hash chain 20. Sending only the suffix
to a node that has the prefix would remove much of that.
