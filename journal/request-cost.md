# The cost of a request

## Problem

[gateway-cost.md](gateway-cost.md) left a resent history at 11 times the validation of its JSON, a turn and a session above
their goals of 0.5 and 2 ms, and an HTTPS stream at 28 KiB against 16. Its profiles looked flat.

Everything here was measured on 5 cores of a shared 32-core virtual machine, which ran four nodes, a gateway, etcd and the
load generator. Versions alternated three times unless stated otherwise. The machine's speed drifted by up to 40% between
series, so only the cells of one table compare. "Before" is `c50da92` and "after" `afa8b88`, which also has changes to the
nodes' token path.

## Long histories

```sh
tandem certs --dir tls
tandem cluster --block-size 256 --instant-prompts --max-context-tokens 2000000 \
  --tls --https-cert tls/https.pem --https-key tls/https-key.pem &
SSL_CERT_FILE=tls/ca.pem go run ./benchmarks/requests
```

The benchmark now streams, as agents do, and prints the members' CPU time and the roofline. Cells are the median latency
in ms before → after, then the worst run after.

| With TLS everywhere | 1,000 tokens | 128 tools | 100,000 tokens | 1,000,000 tokens |
|---|---|---|---|---|
| Session API | 1.0 → 0.9 (1.0) | | 1.1 → 1.0 (1.0) | 1.7 → 1.5 (1.8) |
| Chat Completions | 1.8 → 1.4 (2.2) | 6.5 → 4.2 (5.6) | 8.1 → 5.3 (6.5) | 58 → 38 (38) |
| Messages | 1.7 → 1.4 (1.6) | 5.9 → 4.5 (5.1) | 7.9 → 5.7 (6.8) | 55 → 42 (45) |
| Responses, resent | 1.6 → 1.5 (1.7) | 9.5 → 7.9 (8.3) | 7.6 → 6.0 (6.2) | 60 → 42 (46) |
| Responses, resent and stored | 1.9 → 1.9 (2.2) | 12.3 → 8.2 (9.1) | 10.3 → 7.2 (7.2) | 77 → 55 (55) |
| `previous_response_id` | 1.4 → 1.7 (2.5) | 9.2 → 6.3 (6.5) | 1.6 → 1.5 (1.8) | 1.7 → 2.3 (2.6) |
| Validating the resent JSON | 0.05 | 0.3 | 0.5 | 4.6 |

A chat turn of 100,000 tokens took 14.2 ms of CPU over all members, and now takes 8.5. With 1,000,000 it is 94 and 62.

| Chat without TLS; each row adds to the last. Latencies (median CPU) | 128 tools | 100,000 tokens | 1,000,000 tokens |
|---|---|---|---|
| Before | 5.9, 5.9, 6.6 (10.4) | 6.5, 6.3, 7.8 (12.2) | 50, 49, 49 (75) |
| One scanner validates, indexes and applies the limits | 5.1, 5.0, 6.3 (9.3) | 6.7, 6.0, 7.0 (11.5) | 49, 45, 59 (78) |
| The body is read through pooled buffers | 6.1, 5.7, 5.8 (9.8) | 7.3, 6.5, 7.1 (12.5) | 53, 47, 45 (72) |
| Messages have a packed encoding, which a node decodes without copies | 6.5, 5.8, 5.1 (9.6) | 7.2, 6.2, 5.2 (11.6) | 46, 44, 40 (68) |
| The scanner keeps the decoded strings, messages alias them, and the list of items is sized once | 5.5, 5.8, 4.5 (9.2) | 5.4, 5.3, 4.7 (10.0) | 36, 32, 30 (50) |
| Tools are not compacted twice, or decoded for the signature | 4.5, 4.7, 4.3 (8.2) | 5.5, 5.2, 4.8 (9.9) | 35, 34, 34 (52) |
| A `Value` has 40 bytes instead of 72 (parsing alone: 1.70 → 1.44 ms) | 4.6, 4.1, 4.1 (7.9) | 5.2, 5.2, 5.2 (9.7) | 31, 36, 32 (50) |
| The changes to processors and garbage below | 4.2, 4.9, 3.4 (8.0) | 4.3, 5.3, 4.4 (7.2) | 34, 37, 30 (54) |

**Wrong guess:** eight bytes at a time were expected to beat `jsontext` several times. With an escape every 20 bytes, as in
source code, both reach 0.5 to 0.8 GB/s, so the first row gained nothing. The scanner's use was that it decoded in the same
pass, which `jsontext` cannot. No other library was timed.

**That scanner (`4fb9483`, `df65917`) was replaced by `jsontext` again**, so the first table is faster than the present code.
A parser of untrusted JSON is not particular to Tandem, and the usual turn gained only a millisecond from ours. Without TLS, chat took:

| ms | 128 tools | 100,000 tokens | 1,000,000 tokens |
|---|---|---|---|
| Our scanner | 5.1, 5.4, 5.5 | 6.1, 5.5, 5.9 | 42, 40, 40 |
| `jsontext` | 5.8, 5.4, 5.7 | 8.0, 6.8, 6.9 | 55, 45, 55 |

The packed encoding changed one golden value without a new protocol version, because no release has spoken version 2 or 3.

**A cost that grew with each turn.** To find a session's tools or temperature, the owner decoded every earlier turn, twice and under
its lock. That was 18% of the nodes over 60 turns. The log's index now says which turns supply a part. A stored, resent history
still decodes each turn once: 15% of the nodes in a run of 700 turns.

| Tried and not kept | Result |
|---|---|
| Nodes reuse frame buffers up to 8 MiB | 38, 38, 41 ms against 35, 38, 42 |
| A response's events copy the tools instead of encoding them | 5.7, 6.4, 6.5 ms against 6.4, 7.2, 7.5, for a second way to encode a response |

**The result is 8 to 14 times the roofline, and more for Responses with tools, whose events repeat them three times.** The text
still crosses two TLS connections and is copied about eight times, at over 1 ms for each copy of 4.7 MB here. The benchmark's
10,000 messages cost about 1.4 µs each, by estimate from profiles. Much less needs a gateway that sends only the new messages,
and so an engine that renders a suffix.

## A turn and a session

A streamed response keeps its connection: 201 HTTPS turns made one connection, on the session API, Chat Completions and Responses.
`tandem bench` opens one for each turn. In one run, its handshakes added 0.57 ms to a turn on the gateway.

**etcd.** A turn costs no request. A session costs two writes, create and delete, and one read before the delete. An ID from the client
adds a read. No member watches records. At 440 sessions a second, batching made that 2.7 requests and 0.84 raft entries.

**Most of the cost is waking up.** `perf stat` counted these for each unit over all members, in one run of
`requests -workload new,1k` with HTTPS. Each unit has 200 input tokens, and a session's deletion is not included.

| One client / 32 clients | Context switches | System calls | Sends by gateway and nodes | CPU, ms |
|---|---|---|---|---|
| Turn of the session API | 43 / 15 | 130 / 47 | 16 / 9 | 2.1 / 0.73 |
| Turn with `previous_response_id` | 41 / 20 | 138 / 65 | 20 / 12 | 2.5 / 1.2 |
| Chat turn, whose history grows to 41,000 / 5,000 tokens | 59 / 23 | 200 / 73 | 25 / 13 | 4.4 / 1.5 |
| New session | 126 / 21 | 304 / 75 | 25 / 15 | 4.4 / 1.4 |

The least that a turn needs is five sends: request, append, acknowledgement, reply and the client's. At the measured 80 µs
for each send and its handling, that is 0.4 ms (computed). The others are the token's own commit, the buddy's reservation,
blocks and the standby. A chat turn adds two lookups with their replies, two hints, and an erasure with its commit.

With TLS everywhere and 32 clients, a new session took 1.77 ms before and 1.75 after, a turn of the session API 0.93 and 0.92, a
chat turn 2.02 and 1.67, and one with `previous_response_id` 1.21 and 1.24.

| The commands of [cost.md](cost.md), µs for each token (gateway's median) | Before | After |
|---|---|---|
| Long turns | 29.0, 31.4, 31.8 (10) | 31.2, 32.6, 33.4 (11) |
| Turns of 10 tokens | 108, 111, 115 (52) | 86, 97, 98 (35) |
| With `--api chat --model fake` | 176, 177, 189 (86) | 166, 167, 174 (75) |
| With `--api responses --model fake` | 137, 148, 161 (75) | 137, 142, 145 (69) |
| Sessions of 10 tokens | 318, 361, 367 (109) | 322, 352, 362 (84) |
| So a turn on the three APIs, ms (computed) | 0.80, 1.45, 1.17 | 0.65, 1.34, 1.10 |
| So a session, ms (computed) | 3.3 | 3.2 |

**Both goals are missed, and a session's total did not change beyond the noise.** The 5 ms of cost.md came from a busier machine.

| Change | Its own effect, µs for each token | Decision |
|---|---|---|
| Two overlapping requests no longer reserve processors | Gateway, turns: 41, 43, 49 against 45, 50, 50 | Kept; it deletes code |
| Clients are read with raw system calls | Gateway, sessions: 98, 103, 108 against 103, 107, 113 | Within the noise; kept as one line |
| The coordinator reuses goroutines | Coordinator: 90, 100, 106 against 95, 101, 112. Stack growth was 6% of it. | Likewise |
| Raw system calls on both ends of gRPC | All: 339, 343, 344 against 318, 348, 351, although the nodes' `nanosleep` calls fell by three quarters | Not kept |
| `GOMAXPROCS` falls by the mean load instead of the peak | Gateway: turns 34, 35, 37 against 40, 44, 47; sessions 80, 81, 82 against 107, 108, 118 | Kept |
| An expiry skips its read | All, chat sessions: 242, 252, 290 against 223, 273, 295 | Not kept |
| `GOGC=800` on one processor, one run | All, sessions: 362 against 364 | Not kept |

The gateway had stayed on four processors at 0.45 cores, because each of its seven collections a second made a peak. Fewer processors
could lengthen a failover. With 1,000 streams on 8 nodes, the median pause of five kills was 45, 66 and 57 ms without this change and
the next section's, and 57, 63 and 56 ms with them.

The read before a client's delete has to stay. If the owner's reply is lost, only that read tells whether the vanished record was this request's work.

## Memory for each stream

```sh
tandem cluster --block-size 256 --instant-prompts --max-streams 2000 --https-cert tls/https.pem --https-key tls/https-key.pem &
tandem bench --dir .tandem --ca tls/ca.pem --streams 4000 --max-tokens 400 --stagger 1 --start-rate 500 --duration 12s
```

That load has about 400 new sessions and handshakes a second throughout. Each run needs a new cluster.

A fixed `GOGC` is wrong in both directions. Open streams allocate nothing, yet keep as much garbage as live memory, while each long
request starts a collection. The gateway now allows garbage of √(live bytes × bytes allocated in 250 ms), after Kirisame, Shenoy and
Panchekha, "Optimal Heap Limits for Reducing Browser Memory Use" (2022). It shares the loop with which nodes set their `GOGC`.

| KiB for each HTTPS stream | Before | After |
|---|---|---|
| 4,000 streams with steady arrivals | 24.9, 25.3, 28.0 | 19.5, 19.7, 19.8 |
| The gateway's µs for each token in those runs | 10.6, 10.9, 11.1 | 11.1, 11.2, 11.2 |
| 1,200 streams after a ramp, as in gateway-cost.md | 25.6, 26.5, 28.8 | 19.0, 19.6, 20.1 |
| The same on Chat Completions and Responses, with prompts of 10,000 tokens | 40, 52, 76 | 30, 30, 49 |

**The goal of 16 KiB is missed.** A heap profile at a sampling interval of 4 KiB shows about 10 KiB live, of which `crypto/tls` holds 6.5. With 1,200 streams,
one run at `GOGC=25` gave 18.4 KiB and one at `GOGC=10` gave 15.9. A period of 1 s instead of 250 ms gave 22 and 25.

**A regression caught on the way.** The first version let an idle gateway fall to `GOGC=20`. At that setting a request of 100,000 tokens took 8.8 ms instead of
5.9, which every occasional one would have paid. The garbage may now always reach 4 MiB.

## Two leftovers of the [second review](second-review.md)

**A token limit beyond the context.** Anthropic's page "Context windows", which we read only as quoted in public repositories, says that models from Claude 4.5 on accept it and
stop with `model_context_window_exceeded`. Tandem refused it, so an agent with a fixed limit of 32,000 could never use a model with llama.cpp's default context here, 16,384.
The limit of a conversation is now reduced to what fits, unless the model never ends its turns. That also applies to OpenAI's endpoints, where
the finish reason is `length`, although OpenAI's own chat endpoint is known to refuse. An input that does not fit is still refused, which is the signal on
which agents compact their history.

**`clear_at`.** `@anthropic-ai/sdk` 1.25.0 states that `next_user_message` hides a system message once a later user's message exists. That is now applied.
Such a history does not extend the previous input, so it starts a session that shares the blocks before the hidden message.
