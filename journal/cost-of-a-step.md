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
