# Second review

A model that wrote none of the code reviewed it for compatibility with 4db5984, for its assumptions about other systems, and for its structure. The compatibility runs came before any reading of the implementation.

## Compatibility with 4db5984

Each binary ran in its own network namespace, and the outputs were compared.

| Subject | Check | Result |
|---|---|---|
| Coordinator data | The old coordinator was killed with 50 sessions, and the new one started on its directory. | All 50 records have the same bytes. The old nodes and gateway ran a next turn and a create through it. |
| Snapshot | The old binary saved it, and the new one restored it. | The same 50 records. New members log errors until the restored registrations expire, and then join. |
| Examples | The local examples of the API, OpenAI, commands, security and tenants pages, the demo, the old `examples/agent`, and the commands of `examples/engine` with today's source | All work. The curl and JavaScript examples print the same tokens. |
| Benchmarks | Six `tandem bench` command lines, some scaled down; `bench merge` of old reports; `baselines/compare.sh` with both binaries | All pass. |
| Flags | The help of every command except `drain`, which was run | None is gone. Only the default of the gateway's `--drain-timeout` changed. |
| Metrics, JSON, logs, Go API | Series with labels; the fields of admin endpoints, status, reports and log lines; `go doc` | See below. |
| Requests | 81 comparisons of options and errors | See below. |

These differences were missing from the changelog:

| Difference | Action |
|---|---|
| `prompt_cache_retention: "24h"` got 400, although the old manual accepts `prompt_cache_*`. | **Kept**, with an upgrade step: a client should not rely on a retention that it does not get. |
| `tandem_node_standby_log_bytes` is gone, as are `StandbyBytes` and `ExactRebuild` in `/v1/node`. | Upgrade step |
| A guessable key that is listed by its digest loads, and then gets 401. The old manual's example is one. | Upgrade step |
| `cached_tokens` counts whole blocks, so it is 0 instead of 8 after a context of 8 tokens. | Upgrade step |
| Chat's `text`, a response's `response_format`, and `[]` for `logprobs` or `web_search_options` get 400. | Upgrade step |
| `enginetest.Factory` is gone, and test packages have moved. | Upgrade step |

Not run: the systemd, Kubernetes and Docker examples, those on several hosts, the Valkey baselines, and the commands of the testing page.

## Assumptions about other systems

### Anthropic and OpenAI

The sources are the types and comments of `@anthropic-ai/sdk` 1.25.0 and `openai` 7.83.0.

| Finding | Action |
|---|---|
| A tool result's `status: "failed"` equals `is_error`. It was dropped, so the model saw a success. | **Fixed** |
| `max_tokens: 0` fills the prompt cache. It got 400. | **Fixed.** The turn generates and counts one token, and the message has no content. |
| `thinking.type` may be `between_tools`. It got 400. | **Fixed.** Thinking is off, as in the SDK's own fallback, and the option is reported as ignored. |
| A `tool_use` block always has a `caller`. | **Fixed** |
| The clock and video tools' history items got 400, unlike those of other hosted tools. | **Fixed** |
| `tool_addition`, `tool_removal`, `reasoning_deadline` and `current_time_reminder` are refused. | Left. They would change the output, and the refusal names them. |
| A system message's `clear_at` is accepted, but the message stays in the prompt. | Left. It is a beta option. |
| Nullable fields such as `stop_details`, `citations` and `output_tokens_details` are absent instead of null. | Left |
| The stop reason `model_context_window_exceeded` is never sent. Input plus `max_tokens` above the context gets 400. | Left. An agent with a large fixed limit must lower it for a small model. |

### llama.cpp b9222

The two parameter structs, `llama_batch`, the bound functions' signatures and the enumeration values match `llama.h` and `ggml.h`. The code checks the format of a saved sequence at each start. The claims about kernels were not read again.

**Fixed:** with a SentencePiece vocabulary, `llama_tokenize` adds a space at the start of each call. Tandem splits a text after 2,048 characters of one class and inside a tag, so `a<think>b` became `a< think>b`. All test models use BPE, which adds none. A later chunk now starts with a line feed, whose tokens are removed. `llama-tokenize` on a synthetic SentencePiece vocabulary confirmed both the space and the remedy. No trained model of that kind was run.

### etcd 3.7.5

No mismatch was found. [assumptions.md](assumptions.md) has the older assumptions, which were not read again.

| Assumption | Source |
|---|---|
| A lease margin of 10^9 s is permitted. | `MaxLeaseTTL` is 9 × 10^9. |
| A lease never appears expired early. | `leaseTimeToLive` truncates to seconds, which keeps the comparison with the margin exact, and fails after a demotion. `Promote` renews every lease. |
| A linearizable `MemberList` waits for a read index. | It calls `LinearizableReadNotify`. |
| A repeated physical compaction waits for the first. | `updateCompactRev` returns a barrier, on which `Compact` waits. |
| A read-only transaction has only ranges. | `IsTxnReadonly` is false for a nested transaction. If that changes, `listLinearizableRanges` returns a nil range. |

## Structure

**Can a newcomer change one package without reading the others? Yes, except in `internal/node/session`.** The protocol packages import only each other and `engine`. The largest source file has 418 lines, and the largest product type has 64 methods, down from 298. `deadcode` finds no unreachable function. A search for repeated runs of six lines found, among the identical ones, only imports, struct fields, error checks and test setup.

The import graph and the searches cover the whole tree. The Anthropic API and the llama.cpp binding were read almost in full; the OpenAI API, the coordinator and `session` were sampled.

| Finding | Action |
|---|---|
| `session` has 5,500 lines in 31 files. `session`, `owner`, `runner` and `mover` reach each other's fields, and all of the node's modules through `node`. `isOutdated` alone reads five of them. `session.review` states the order of the steps, but not which depend on it. | Left. It is the largest remaining obstacle. |
| `router.Router` holds calls, routes, permits, directory requests and prefix lookups, with 64 methods. | Left |
| The coordinator imported the command line's `flags` for one check. | **Fixed.** `CheckEncryption` is in `certs`. |
| `transport`, which gateways use too, imports `node/blockstore`. `daemon` imports `session` for one default. `jsonbody` imports `api`. | Left |
| `/v1/node` has Go's field names, so a rename changes its JSON, as happened twice above. | Left |
| `Ring.CountNodes` had no caller. | **Removed** |
| The transport's "goodbye", and everyday words in comments | **Renamed** to close record; four comments reworded |
| The benchmark says "victim" and "flood". | Left. They are in its JSON and its flags. |
| About 90 statements assign several variables at once, not all of them related. | Left |
