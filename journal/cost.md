# Cost of the new core

> **Partly replaced** by [token-and-block-paths.md](token-and-block-paths.md): the prefetching is deleted, and the figures were measured again.

## Problem

The rewritten core had never been profiled. In the first run its nodes took 34 µs for a token,
against 17 µs at `4db5984`. A turn of the session API, which had been constant, was linear in the
history.

All figures come from a shared 32-core machine at load averages of 35 to 137. CPU times repeat to
about 15%, and latencies only to a factor of two. "Before" is `ea84bc7`, and "after" `3102718`.

## A token

```sh
SYSTEMS="tandem /path/to/other/tandem valkey-huge-pages" \
  baselines/compare.sh --streams 520 --start-rate 1500 --warmup 2s --duration 8s
```

| Three alternating rounds, µs | All members | Nodes | Valkey's median over this one |
|---|---|---|---|
| `4db5984` | 25.5, 26.8, 27.3 | 14.4, 15.2, 15.5 | 1.62 |
| Before | 36.0, 36.5, 40.2 | 24.9, 25.3, 28.1 | 1.19 |
| After | 34.1, 35.9, 40.1 | 22.9, 24.1, 26.9 | 1.21 |
| After, `--log-only-standbys` | 29.9, 31.4, 31.5 | 18.4, 19.3, 19.2 | 1.38 |
| Valkey, huge pages | 41.0, 43.4, 43.8 | 12.7, 13.7, 13.2 | |

Both goals are missed: 2 with log-only standbys, and no loss by default. Of the nodes' 9 µs above
`4db5984`, about 5 are the standby's copy of the blocks. The other 4 are spread over the state machine,
which now also keeps a third log. With log-only standbys, system calls and block transfer cost about
what they did (833 against 766 samples in system calls).

**Wrong guess:** one `Fetch` for each live block looked like the cause. It shares a frame with the
acknowledgement, and all of `runTransfers` is 2% of a node. Fetching less often was not tried, because
a successor would have more blocks to recompute.

**Kept: prefetching.** The rewrite had dropped the [earlier prefetching](cpu-per-token.md), and the samples
were again on the first load of each object. The new version scans a frame for its UIDs, so it needs no
list for each peer. In two simultaneous profiles, frames, engine events, flushes and reviews fell from 1,365 to
1,011 samples, or 1.9 µs. The table shows 1.2 to 2.0 µs. The prefetching itself is now the largest part
of the state machine, at 2 µs. Less would need the fields of the token path in one array.

**A discarded series.** With 8 nodes and 1,200 streams at a load average of 128, the totals were 26.8, 27.0
and 32.2 µs by default, 28.1, 27.0 and 28.8 with log-only standbys, 22.9, 24.2 and 25.6 at `4db5984`, and 34.9,
35.4 and 37.7 for Valkey (39.1 to 41.4 without huge pages). The gateway's part fell as low as 3 µs, presumably
because a starved gateway writes several tokens at once. That flatters Tandem.

**A failed series.** `compare.sh` asked four nodes for 600 streams, but they admit 575. The ramps took 41 to
98 s, at `4db5984` too. Its default is now 520.

## A turn and a session

```sh
tandem bench --streams 200 --start-rate 1500 --warmup 2s --duration 5s --block-size 256 \
  --prompt-tokens 8 --max-tokens 10 --turns 1000 --input-tokens 8 --think-time 10ms
```

| µs per token | After | `4db5984` |
|---|---|---|
| `--max-tokens 2400` | 32.2, 36.4, 36.8 | 30.2, 31.5, 32.6 |
| Turns of 10 tokens | 100.4, 124.6, 119.0 | 84.5, 88.8, 90.8 |
| `--streams 100 --turns 1` | 453, 533, 532 | 459, 416, 467 |
| So a turn, ms (computed) | 0.68, 0.88, 0.82 | 0.54, 0.57, 0.58 |
| So a session, ms (computed) | 4.2, 5.0, 5.0 | 4.3, 3.8, 4.3 |

The 2 and 7 ms in [release-measurements.md](release-measurements.md) came from turns of 200 tokens, at a
lower rate and with 64 KiB blocks. The lower figures here are a change of method, not a gain.

Nothing was changed. A turn includes a new TCP connection, and the gateway takes about half. On the nodes,
sending frames is 14%, growing stacks 6% and decoding CBOR 5%. etcd alone takes 1.9 ms for a session, so
2 ms is out of reach while each session has a record.

## Long histories

`benchmarks/requests` ran against `tandem cluster --block-size 256 --instant-prompts --max-context-tokens 2000000`.
Each figure is the median of 9 turns at 1,000,000 tokens, in ms.

| API | `4db5984` | Before | After |
|---|---|---|---|
| Session | 0.9, 1.0, 1.3 | 30, 32, 33 | 5.9, 6.6, 14 |
| Chat | 470, 489, 493 | 145, 183, 201 | 139, 157, 222 |
| Messages | | 158, 162, 202 | 136, 151, 175 |
| Responses, resent | 453, 458, 460 | 153, 162, 171 | 132, 143, 167 |
| Responses, resent and stored | 443, 463, 485 | 175, 199, 227 | 149, 178, 195 |
| `previous_response_id` | 1.2, 1.4, 2.9 | 150, 176, 182 | 104, 116, 132 |

The changes were not timed one by one. These are the costs that each addressed, from profiles:

| Change | Cost before it, ms a turn |
|---|---|
| The fake engine finds the previous turn's checkpoint by its block's first bytes, instead of hashing the context. This is the first row's gain. A resent history has no engine state, and still pays. | 25 |
| The gateway computes the signature from its messages, instead of decoding them again | 15 |
| A frame's buffer grows in two steps instead of doubling; about half remains | up to 20 |
| The owner compares prefixes by arrays, and no longer assembles the previous source for it | 7 |
| Parameters are decoded by the JSON library of the gateway's parser; 0.8 ms remain | about 3, with 128 tools |

The rest is flat: parsing, CBOR, copies, page faults, and 16% for garbage collection. The router still
encodes such a request under its lock, for about 10 ms. `previous_response_id` will stay linear until only
the suffix travels, which changes the protocol and needs engines that render a suffix.

128 tools add about 20 ms to a turn. The fake engine's template is 22% of that, and garbage collection 21%.

**Wrong guess:** the benchmark's first history had only user messages. Such an input is never taken for
a conversation's next turn, so each request created a session that shared the blocks.

## Protection delay and gateway memory

At raised priority and with 520 streams, the p99 of the protection delay was at most 5, 2.5 and 2.5 ms,
against 3, 3 and 2.5 ms at `4db5984`. At normal priority it was 10 against 5 ms.

With `--nodes 8 --block-size 256 --tls` and an HTTPS certificate, 1,200 streams
grew the gateway by 32, 38 and 37 KiB each, against 22, 28 and 24 KiB. After a
collection, 13.5 KiB of heap and 5 KiB of stack were live, against 12 and 4. `crypto/tls` holds 6 KiB
of that heap. The rest of the growth is garbage, mostly of handshakes. Without HTTPS, the first table's
runs had 16 to 21 KiB against 9 to 12, and the discarded series 24 to 31 against 12 to 14. In one profiled run with
17 against 10 KiB, the live heap was 6.4 against 4.8 KiB, and the stack 3.7 against 2.0. `router.Call` has grown
by its lookup and its copy of the request. The larger stack is not explained.

| Attempt, at 1,500 handshakes a second | KiB | Decision |
|---|---|---|
| Default | 51, 42 | |
| `GODEBUG=adaptivestackstart=0` | 49, 40 | Within the noise |
| `GOGC=25` | 28, 25 | Still above 16, and collection is already a sixth of a long request |

A metrics scrape was left alone: 6 ms every 15 s is 0.04% of a core.

## After the split

`tandem bench --nodes 4 --streams 520 --start-rate 1500 --warmup 2s --duration 6s`, in three alternating runs on each
of two idle machines. Cells are µs for each token.

| | `4db5984` | `daa02d9` | `b6a9cd0` |
|---|---|---|---|
| First machine | 21.3, 22.9, 31.0 | | 34.1, 40.9, 43.1 |
| Second machine | 31.0, 33.5, 33.8 | 47.1, 46.9, 47.3 | 48.1, 47.5, 48.3 |

So the busy machine above understated the loss: it is 1.4 to 1.8 times, not 1.35, and nearly all of it is on the nodes. In
one run they took 33 µs by default, 23 with `--log-only-standbys` and 19 at `4db5984`. The standby's copy of the blocks
is therefore about 10 µs. In a profile, clearing and copying pages is a fifth of a node, the state machine about a quarter, and no
function has more than 8%. Nothing was changed. On the first machine, the protection delay's p99 was at most 3, 5 and 10 ms,
against 5, 2.5 and 5.
