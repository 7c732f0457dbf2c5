# The cost of a step, from the node's release to the client

## Problem

A core carried 1.2 times the streams of the cheaper Valkey baseline at 40 tokens a second, and 1.0 times at 150. The goal
is 2, with three copies against its two. **It is missed: the ratios are now 1.0 and 0.9.**

All figures are measured on a guest with 32 AMD EPYC vCPUs, with 520 streams on 4 nodes and one gateway, in three
alternating rounds of `tandem bench --start-rate 1500 --warmup 2s --duration 5s`. "Fast" adds `--token-rate 150
--tokens-per-step 3 --block-size 14240`, with short prompts. In the first round, the nodes of two runs cost three times as
much, probably because the guest touched their memory for the first time.

## Each change

| µs a token at 40 tokens/s | Nodes | Gateway | Generator |
|---|---|---|---|
| Before | 74.2, 25.6, 23.7 | 15.8, 12.8, 12.5 | 25.6, 21.2, 19.7 |
| The generator polls once a millisecond | 32.2, 25.6, 23.5 | 15.0, 12.2, 11.6 | 18.9, 15.1, 14.3 |
| A step's tokens leave together | 29.6, 24.1, 22.5 | 14.4, 11.9, 11.3 | 17.5, 14.6, 13.6 |
| [Held acknowledgements](one-frame-a-step.md), since removed, and a standby's fetches overlap | 63.2, 24.0, 26.2 | 13.7, 11.0, 11.9 | 17.2, 14.2, 15.4 |

- **The generator** blocked in `epoll_wait`, so nearly every write of the gateway woke it, and each of its reads woke Go's
  monitor thread. With 100 or more streams, a loop now sleeps for a millisecond and reads with raw system calls. That saves
  28% of its CPU and 5% of the gateway's, and the baselines' gateway presumably as much. It still verifies every token. A
  timestamp can be a millisecond late.
- **One release a step** (`node/session/release.go`). An owner's flush after an `Ack` waits until all tokens of the step are
  committed, at most until the next step or 25 ms. That saves 4 to 8% on the nodes with only three peers and one gateway,
  and is what makes a node send one packet a step to a [forwarder](fan-in.md). Holding the encoded frame instead would have
  been simpler, but would check the lease before the wait. Always waiting for the next step would add 25 ms to each token.
- **One write for a step's tokens** needed no change: a token on Fast costs the gateway a third as much. The baselines now
  do the same.
- **A write skips the poller's preparations,** which were 2% of the gateway's profile. That is below the noise, and was not
  measured by itself.

## Against Valkey

These runs have all of the above, including the held acknowledgements. Without those, the third row above gives 1.10, 1.09
and 1.29 at 40 tokens a second, against runs of Valkey a minute later.

| µs a token | Tandem | Valkey | Valkey, huge pages | Streams a core, over the cheaper |
|---|---|---|---|---|
| 40 tokens/s | 78.6, 36.5, 39.6 | 54.0, 45.8, 45.5 | 50.6, 40.8, 45.2 | 0.64, 1.12, 1.14 |
| Fast | 18.4, 16.4, 18.1 | 18.5, 17.2, 17.3 | 18.5, 14.8, 17.8 | 1.01, 0.90, 0.96 |

| Second round, µs a token | Gateway | Nodes and store | Nodes and store, Valkey's | For twice Valkey's streams, they could take |
|---|---|---|---|---|
| 40 tokens/s | 11.0 | 25.4 | 24.0 | 9.4 |
| Fast | 4.1 | 12.3 | 7.9 | 3.3 |

A last series ran the final code, without held acknowledgements, while the guest's host was busier:

| µs a token | Tandem | Valkey | Valkey, huge pages | Streams a core, over the cheaper |
|---|---|---|---|---|
| 40 tokens/s | 86.0, 40.8, 56.8 | 90.0, 51.3, 67.7 | 47.9, 54.8, 58.7 | 0.56, 1.26, 1.03 |
| Fast | 16.7, 21.8, 22.4 | 18.0, 21.9, 22.3 | 15.5, 20.7, 20.2 | 0.93, 0.95, 0.90 |

Tandem's longest gap at 40 tokens a second was 86 to 96 ms, and Valkey's 39 to 61. It was 60 to 108 ms before these changes,
and its cause is unknown.

## Where the time goes

The job is a stream, so its limit is CPU for a token, and its phases are the ramp and the steady state. The first column is
the run above at 40 tokens a second, and the others are the slices of [fan-in.md](fan-in.md). All are the second round. The
full fleet has not been run.

| | 4 nodes | As in 3 cells | As in 2,000 nodes | As in 10,000 nodes |
|---|---|---|---|---|
| µs a token | 36.5 | 99 | 112 | 132 |
| The limit, [computed](token-and-block-paths.md) from copies, checksums and one write for a token | 18 | 17 | 17 | 17 |
| First token in the ramp at p50; p90; p99; the last, ms | | 20; 64; 137; 202 | 21; 224; 357; 547 | 41; 143; 264; 401 |
| Gap at p50; p90; p99; the longest, ms | 25; 29; 45; 56 | 24; 37; 49; 87 | 22; 41; 61; 276 | 21; 40; 47; 88 |
| The guest's time in processes; in the kernel; idle, % | | 22; 20; 36 | 26; 20; 40 | 33; 24; 42 |
| Taken by the guest's host, % (the rest) | | 22 | 14 | 1 |
| Cores of the mean node; of the busiest | | 0.15; 0.17 | 0.15; 0.17 | 0.13; 0.15 |

No member used a disk for a token. The slices are far from the limit because a node with 50 streams has as many frames,
pings and wake-ups as one with 150. Gaps of 40 ms are a forwarder's 20 ms against a step of 25. No node was much busier than the
mean. The gap of 276 ms is probably the host's: the other two runs of that column had 83 and 114.

A profile of the gateway, on a busy machine, was the same at both rates:

| Share | Work |
|---|---|
| 58% | `sendto`, of which half is the delivery over loopback that another machine would pay |
| 12% | From the writer to the system call, mostly cache misses |
| 11% | The router: decoding, fencing and queueing |
| 5% | Formatting the event |
| 4% | The router's tick, which visits every stream |

## What stands in the way

The gateway can lose at most 4 µs while each step is one write. Even that would give 1.25 at 40 tokens a second. The nodes
would have to cost a third of what they do, and less than the Valkey baseline's own nodes, which only generate, store and
send the blocks (13.6 and 5.0 µs). So 2 is out of reach with three copies of each block. On Fast, the nodes' 4 µs above
Valkey's are the next thing to profile.

## A second round

**The goal is still missed: the ratios are 1.2 and 1.0.** This profile of a node is from 8 nodes with 1,000 streams, TLS and 256-byte
blocks, on four busy cores, where the nodes took 37 µs a token:

| Share | Work |
|---|---|
| About 30% | Waiting for memory: the first access to a session, its role, its log's ends and its checkpoints |
| 22% | System calls and wake-ups |
| 6% | The reconcile of each running turn, every 250 ms |
| 5% | The fake engine |
| 2% | Allocations. The garbage collector took 0.1%. |

### Kept: prefetching a batch, level by level

A message needs about a dozen loads, each of which waits for the previous one's pointer. The node now reads the UIDs from a
frame, or from a step's outputs, before it handles them. It then makes four passes over those sessions, each of which prefetches what
the last has made reachable. [Earlier attempts](cpu-per-token.md#cache-misses) guessed a peer's sessions and loaded single fields.

| Nodes' µs a token | Before | After |
|---|---|---|
| 5 nodes, 600 streams, TLS, 256-byte blocks; both at once on four busy cores | 26.6, 27.6, 28.3 | 22.8, 23.1, 23.8 |
| 32 nodes, 4,600 streams, otherwise the same; in turn on 32 idle cores | 35.9, 41.9, 30.5 | 41.1, 32.0, 32.4 |
| The same over the generator's, which follows the host's speed | 2.06, 2.37, 2.09 | 2.25, 1.96, 1.95 |
| 4 nodes, 520 streams, 64 KiB blocks; idle cores | 71.2, 31.9, 25.7 | 32.3, 23.5, 24.4 |

So it gains 15% where processes evict each other's data. On idle cores it gains about 5%, which is within the noise. The price is a loop of
assembly for each architecture, and a list of fields that can go stale without any test failing. The prefetches themselves are now 11% of the
profile, because a session has 1.9 KB and its owner 1.2 KB. The gateway was left alone: its misses are about 2 µs, and lie behind locks and interfaces.

### Rejected: sleeping between batches

A node with one processor slept for 2 or 5 ms after each flush, so that the frames of that time shared a wake-up. It is the commit "Try sleeping
between a node's batches of input", which the next one removes.

| Three alternating runs | Unchanged | 2 ms | 5 ms |
|---|---|---|---|
| Nodes' µs a token, on those 32 nodes | 37.8, 32.4, 32.8 | 37.1, 29.5, 33.6 | 30.7, 24.6, 29.9 |
| Protection delay at p50, at most, ms | 1.5 | 5 | 10 |
| Two copies after a crash on Fast, s | 2.1, 1.8, 2.2 | | 4.0, 3.5, 4.9 |
| Pause after a crash of owner and buddy on Fast, ms | 433, 440, 574 | | 967, 746, 1,082 |

5 ms saves about 15% of the nodes' time, but every copy and failover consists of round trips, and those took twice as long.

Collapsing the Go heap into huge pages was inconclusive again: 22.3 and 40.1 µs against 24.4 and 22.6.

### Against Valkey

The three rounds are of 662c51a3 with `--duration 4s`, on an idle guest whose host was busy in the first.

| µs a token | Tandem | Valkey | Valkey, huge pages | Streams a core, over the cheaper |
|---|---|---|---|---|
| 40 tokens/s | 46.3, 35.7, 37.1 | 44.1, 48.6, 43.4 | 81.1, 49.4, 49.2 | 0.95, 1.36, 1.17 |
| Fast | 15.6, 13.4, 15.9 | 16.2, 19.3, 17.7 | 17.4, 15.3, 15.2 | 1.04, 1.14, 0.96 |

For 1.6 at 40 tokens a second, the nodes would have to fall from 24 µs to 15, and [their roofline](wake-ups.md#roofline) without any logic is 10.7. What
remains is the followers' work for each token. A follower could acknowledge from a compact table and apply several steps at once, but that would
redesign the core, and was not tried.
