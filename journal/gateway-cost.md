# The gateway's cost

## Problem

[cost.md](cost.md) left the gateway worse than `4db5984` in memory for each stream and in
`previous_response_id`, and its router was one type with 64 methods.

All figures were measured on 6 cores of a shared 32-core machine, which also ran four nodes, etcd and the
load generator. The variants ran alternately, three times. "Before" is `daa02d9`. Each row adds one change
to the row above it.

## The router

Routes, directory requests, permits, placement and prefix lookups are now five types that do not use each
other. Above them, a dispatcher owns the calls, a locator finds records, and a receiver fences replies and
events. The largest has 20 methods. The simulator's traces of 300 seeds were byte-identical before and after.

**Missed:** the package grew from 1,477 to 1,712 lines, for declarations and wiring. No mechanism turned
out to be redundant. Applying a record stayed in the dispatcher, because a continuation applies a hint and a
hint dispatches calls. The three upper types still share the fields of `Call`.

A call now drops its request and its lookup when it is accepted, and keeps about 130 bytes.

A call whose owner works, but has not replied, read its record every 250 ms. A wave of slow deletes
thus slowed etcd further. The interval now grows with the wait: at most 5 reads in 5 s instead of 19.

## Long histories

`go run ./benchmarks/requests -api chat,responses -turns 9` ran against
`tandem cluster --block-size 256 --instant-prompts --max-context-tokens 2000000`. Cells are medians in ms.

| `previous_response_id` | 128 tools | 100,000 tokens | 1,000,000 tokens |
|---|---|---|---|
| `4db5984` | 19.0, 17.6, 19.5 | 1.3, 1.0, 1.2 | 1.3, 1.4, 1.0 |
| Before | 17.9, 19.4, 17.7 | 12.5, 12.1, 11.9 | 102, 111, 114 |
| Only the new messages travel | 10.9, 10.9, 10.1 | 2.6, 2.4, 2.6 | 9.5, 8.6, 9.0 |
| `6c771e4`, whose nodes no longer visit each block for a turn | 9.3, 11.5, 9.7 | 1.7, 2.2, 1.7 | 2.2, 2.8, 2.6 |

Such a response is an ordinary turn whose input is messages, and whose source is a patch. That needs the
same model, seed, instructions, tools and parameters, and an engine that declares `RendersSuffix`. Anything
else, and a refusal, falls back to the whole history. **Only the fake engine declares it.** A Jinja
template may render an earlier message differently once another follows, so llama.cpp stays linear.

Three things had to follow:

- Deleting the last response shortens the context. Without a check on the owner, a deletion between the
  gateway's read and its turn gave an answer to the wrong context. A test races the two.
- Tool call IDs hashed the whole input. They now hash the previous response's hash, so both paths agree.
- An appended turn has no signature, so the index nodes know only the chain's first turn. A branch would
  have gone to any node. The router now makes the named session its first candidate.

| Chat, resent | 128 tools | 100,000 tokens | 1,000,000 tokens |
|---|---|---|---|
| `4db5984` | 19.5, 20.1, 21.3 | 37.3, 36.8, 36.2 | 440, 440, 451 |
| Before these changes | 16.3, 17.3, 16.9 | 13.7, 14.6, 14.3 | 136, 143, 133 |
| The parser indexes the body while it validates it | 17.5, 16.9, 16.5 | 12.7, 14.2, 14.6 | 123, 123, 127 |
| The fake engine caches the text of the tools | 10.6, 10.7, 10.4 | 14.3, 13.2, 13.3 | 117, 118, 117 |
| The fake engine caches checkpoint keys | 9.7, 8.8, 9.1 | 12.8, 11.2, 11.1 | 104, 99, 100 |
| Both changes of the next section | 11.8, 10.7, 9.1 | 14.3, 12.0, 11.6 | 112, 105, 94 |
| `6c771e4` | 9.3, 9.4, 9.6 | 10.8, 10.1, 11.5 | 90, 95, 84 |

Two of these rows only remove costs of the fake engine, whose caches are not separated by tenant. The
result is still 11 times the 8 ms that validating the JSON takes. Garbage collection, page faults and
returning memory are 31% of the profile, and parsing 22%. A cache of parsed messages on the gateway was
not built: it helps only if the same gateway had the previous turn.

## The router's lock

A temporary probe recorded how long the lock was held for a chat request of 1,000,000 tokens. Cells are
the median of 11 requests, in ms.

| | Plaintext | `--tls` |
|---|---|---|
| Before | 10.4, 9.6, 10.1 | 12.5, 10.9, 11.1 |
| A goroutine sends each large frame | 6.8, 6.2, 6.7 | 6.5, 5.3, 6.6 |
| The input is encoded before the lock (a later series) | Below 0.7 | Below 0.7 |

**Wrong guess:** the write was expected to be most of it. Allocating and filling the frame was more. The
request's small fields now go into unused space in front of the encoded input. A request that is sent a
second time, after a failover or a refused continuation, is still encoded under the lock.

## Memory for each stream

`tandem bench --streams 1200 --warmup 1s --duration 4s` ran against a cluster with `--max-streams 512
--block-size 256`, at `--start-rate 1500`, or 500 with long prompts. Cells are the growth of resident
memory, in KiB for each stream.

| | HTTP | HTTPS | HTTPS, prompts of 10,000 tokens |
|---|---|---|---|
| `4db5984` | 12.8, 10.9, 11.1 | 29.2, 29.0, 29.7 | 48, 50, 47 |
| Before | 14.6, 13.4, 14.9 | 37.9, 32.8, 34.6 | 62, 61, 70 |
| The smaller call, and the changes above | 13.5, 12.6, 13.9 | 30.3, 32.0, 37.8 | 65, 64, 62 |
| No goroutine while events flow | 12.4, 11.8, 12.9 | 33.9, 26.8, 27.8 | 53, 58, 54 |
| TLS input buffers are freed | 10.4, 10.5, 11.3 | 27.0, 23.9, 26.1 | 40, 42, 46 |

The last change cannot affect HTTP, so that column's last step is noise.

- A stream's goroutine only waited for a disconnect, which a write detects too. It now starts after 250 to
  500 ms of silence, and at the end of the response. The price is that a disconnect is noticed two tokens
  or up to 0.5 s later.
- `crypto/tls` keeps its input buffers: 3 KiB after a handshake, and 11 KiB on average after these long prompts.
  It has no call to free them, so commit 43a871d reset the empty ones by reflection. **That was removed again:** it
  wrote to a security library's private fields for 2 KiB, or 12 after long prompts, and missed the goal anyway.

**The goal of 16 KiB with HTTPS is missed.** After a collection, about 8 KiB are live. The rest is the peak
of the ramp: a handshake allocates 55 KiB, and flowing streams allocate too little to start
another collection. `GOGC=50` gave 19 KiB in one run, but collection is already a sixth of a long request.
Forcing a collection after the ramp would improve only the benchmark, since a real gateway has no such pause.

## CPU

| The gateway's µs for each token | `4db5984` | Before | `6c771e4` |
|---|---|---|---|
| 520 long streams | 13.3, 12.9, 13.9 | 13.8, 13.6, 13.5 | 12.9, 13.9, 14.7 |
| Turns of 10 tokens, as in [cost.md](cost.md) | 55, 53, 52 | 62, 64, 63 | 58, 60, 66 |
| Sessions of 10 tokens | 123, 116, 121 | 147, 150, 150 | 144, 151, 146 |
| So a turn and a session, ms (computed) | 0.40, 1.08 | 0.49, 1.36 | 0.46, 1.32 |

**Nothing was gained here.** The gateway's part of a token had not regressed. `sendto` is 62% of it, and half
of that is loopback delivery to the client, which another machine would pay. A turn's profile is flat:
system calls 39%, the scheduler 10%, allocation and collection 6% each, and stack growth 5%. `GOGC=400` gave 70 and
59 µs against 67 and 63, for three times the memory.

## A bug found on the way

A new field of `wire.Request` shifted the random draws of `FuzzMessages`, and one seed then failed. A log length
near 2^63 from a peer overflowed a node's memory accounts, and the node suspended and resumed a turn
without end. The length is now bounded.
