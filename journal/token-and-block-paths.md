# Five changes to the token and block paths

[wake-ups.md](wake-ups.md) ended with local tuning exhausted, so five changes of structure were built and timed alone.
**Half of one was kept, and all four goals are missed.**

## Method

Timings are from an otherwise idle 32-vCPU AMD EPYC guest, with the variants in random order in each round and one
generator for all. The host's speed still drifted by up to 40%. The generator's own CPU time drifts with it, so small
differences were also compared as ratios to that. Profiles are from 4 cores of a busy guest.

| Load | `tandem bench` |
|---|---|
| Standard | `--nodes 4 --streams 520 --start-rate 1500 --warmup 2s --duration 5s` |
| Wide | The same with `--nodes 32 --racks 8 --gateways 4 --block-size 256 --instant-prompts --tls --streams 2400` |
| Large blocks | `--nodes 4 --streams 400 --tls --block-size 2097152 --link-gbps 100 --prompt-tokens 8 --max-tokens 160 --stagger 1 --start-rate 200 --warmup 4s --duration 5s` |
| Short turns | `--block-size 256 --prompt-tokens 8 --max-tokens 10 --streams 200 --turns 1000 --input-tokens 8 --think-time 10ms --warmup 1s --duration 4s` |
| Agent | `--workload agent --time-scale 0.1 --duration 15s` |

With Large blocks, a node sends and receives 1.05 GB/s, 84% of its budget. The next commit reverts each rejected one.

## Block memory and the socket

**Wrong premise:** freed blocks were already reused first, and without TLS the socket was already read into the block.
The 3.35 cores that had prompted this were measured on a guest that touched its memory for the first time. With warm memory a
node uses 2.2. The first run on a fresh guest still shows it: 808 and 741 µs below, and 67 µs on Standard.

| Large blocks | Nodes' µs for each token | Verdict |
|---|---|---|
| Unchanged | 808, 541, 597; later 741, 579, 541 | |
| A goroutine faults in the next 16 MiB (`317410e`) | 595, 527, 607 | No gain. Standard rose from 21.4, 19.7, 20.4 to 23.0, 21.6, 23.2, and its protection delay did not fall. |
| A 256 KiB buffer under TLS, for fewer reads (`5d6f12b`) | 615, 509, 654 | No gain: it trades system calls for a copy. |
| AES-GCM straight from and into block memory, with keys exported from TLS (`33a7a33`) | 492, 501, 528; later 519, 516, 479 | Gains 10% over the warm runs. Rejected. |

The last saves a quarter of a core on a nearly full link. Its price is a record layer of our own, with nonces and key changes
that nobody has audited, beside the TLS path that older members need. Kernel TLS would save the same copies without that, but `crypto/tls`
does not support it, and the test kernel lacks it.

In the profile, AES-GCM is 27% of a node, the kernel's send and receive 25%, page faults 16%, copies 8%, and the fake engine
and checksums 8%. Go's AES-GCM runs at 3.8 to 4.6 GB/s here, so 2.1 GB/s take half a core. Without any fault, copy or logic a node would
need about 1.3 cores (computed), which is more than half of 2.2. `--log-only-standbys` halves the bytes.

## A refusal in the Ack (`9be2b62`)

| µs for each token, all members | With `Reserve` | Without |
|---|---|---|
| Short turns | 178, 194, 165 | 186, 187, 176 |
| The same over the generator's | 3.01, 3.10, 3.00 | 3.04, 3.01, 2.97 |
| Median first token, ms | 4.4, 4.3, 4.4 | 4.0, 4.4, 4.1 |
| Agent | 530, 637, 556 | 540, 479, 553 |

It saves a round trip of latency and no measurable CPU. It also changes what a refusal means. The log only grows, so by the time
of the Ack the turn's input is part of the session, and the owner can only cancel the turn. With `Reserve`, a refused turn leaves
nothing behind. The simulator reported an unjustified cancellation for 80 seeds and a broken takeover reserve for 4.

## Pushed blocks under credit (`6a125ec`)

Each frame granted a share of the receiver's spare budget. The owner sent a new block with its Append and announced it in the next one,
so that a lost block was fetched as before. A block that overtook its Append waited until the next tick.

| Nodes' µs for each token | Fetched | Pushed |
|---|---|---|
| Standard | 22.6, 21.4, 20.4, 19.8, 24.7, 21.4 | 21.7, 21.2, 21.0, 20.6, 21.4, 20.1 |
| The same over the generator's, mean | 1.00 | 0.99 |
| Wide | 37.9, 39.0, 38.0 | 36.7, 35.0, 34.4 |

A Fetch already shares the Ack's frame, so only a wake-up is saved. That shows on Wide, but only because its blocks have 256 bytes.
The spare budget is 3% of a second's. Divided among the peers, it is less than one block of 64 KiB beyond 57 peers, and less than one of 2 MiB
at 100 Gbit/s beyond 17 (computed). The credit was also only advisory; an exact one has the problems in [block-budget.md](block-budget.md#offers).

## One acknowledgement for a step (`51e7c0d`)

Appends to a peer were numbered, and one message acknowledged a run of them. The owner found their sessions in one array for each peer,
without a lookup. For a token within a block, the follower skipped its blocks and missing ranges.

| Nodes' µs for each token | An Ack for each session | One for the step |
|---|---|---|
| Standard | As "Fetched" above | 67 (cold), 24.9, 22.5, 21.9, 21.2, 21.3 |
| Wide | 37.9, 39.0, 38.0 | 40.5, 38.0, 40.4 |

**Wrong guess:** that a session's own message is what costs. A step's messages already share one frame, and decoding them is about 1% of a node.
The time is in the first access to each session, its log and its publisher, which every token needs in either design. Those fields were **not** moved
into one array. That would merge `replica`, `sessionlog`, `delivery` and `runner`, and prefetching the same fields had gained at most 2 µs.

## Few gateways and partners

Each Ack makes an owner send a frame to every gateway with a stream in it. With 8 buddies and 3 gateways that is up to 24 frames a step.

| Wide, µs for each token | All members | Gateways | Nodes |
|---|---|---|---|
| First series, unchanged | 65.3, 54.8, 67.4 | 24.8, 21.4, 25.6 | 39.9, 32.9, 41.2 |
| Always 4 partners | 51.5, 42.5, 55.5 | 21.7, 16.0, 22.3 | 29.2, 26.0, 32.6 |
| Always one gateway | 53.8, 47.7, 54.9 | 16.7, 14.8, 17.0 | 36.4, 32.4, 37.3 |
| Second series, unchanged | 62.7, 63.0, 61.6 | 24.2, 23.4, 23.0 | 37.9, 39.0, 38.0 |
| 4 to 8 partners, by load | 58.0, 57.5, 55.0 | 23.2, 22.4, 22.2 | 34.2, 34.4, 32.2 |
| Primary nodes | 63.1, 59.1, 59.6 | 22.6, 20.5, 20.5 | 39.9, 38.0, 38.4 |
| Both | 52.5, 57.9, 52.3 | 19.8, 22.1, 19.0 | 32.1, 35.1, 32.7 |
| Last series, `6a90e0b` | 57.7, 54.0, 59.1 | 22.3, 21.4, 22.9 | 34.8, 32.1, 35.6 |
| **Primary nodes** (`55ca798`) | 53.5, 50.0, 53.2 | 17.5, 16.8, 17.5 | 35.5, 32.7, 35.1 |
| Both (`a3d8a86`) | 46.9, 43.9, 46.4 | 16.9, 16.4, 17.0 | 29.5, 27.0, 28.9 |

The fixed variants only give bounds. Four partners double a full node's takeover reserve, and one gateway cannot balance uneven traffic.

**Kept: primary nodes.** Each node is primary for one gateway, which prefers it until it is an eighth busier than another choice.
With `--skew 1.2` and both changes, the busiest node had 1.15 times the mean load instead of 1.04, and the gateways took 18.4 and 19.4 µs instead of 21.3 and 21.7.
A gateway with fewer than four primary nodes places as before. The gain needs sessions that stay on their first gateway, so later turns through a load balancer lose it.

**Rejected: fewer partners**, although it is the largest gain here. These are the medians of runs of Wide with two or four faults of each kind:

| | Unchanged | Primary nodes | Both |
|---|---|---|---|
| A crash adds, ms | 6, 10, 2, 10 | 14, 9, 9 | 7, 12, 4 |
| A rack's crash adds, ms | 34, 36, 39, 33 | 47, 40, 31 | 33, 47, 32 |
| Complete standbys after a crash, s | 0.81, 0.88, 0.95, 0.88 | 0.90, 0.88, 0.88 | 1.13, 1.14, 1.45 |
| Busiest node over the mean | 1.31 to 1.34 | 1.34 to 1.40 | 1.48 to 1.73 |

The pauses do not separate, but a successor inherits twice as many streams, which a real engine would take longer to restore. And a full node needs eight partners anyway, so
its capacity gains nothing. One round, in which the host withheld most of the CPU time, is omitted.

**Unexplained:** standbys once took 20 s after a rack's crash with primary nodes, and once 29 s with both changes. Otherwise the worst was 3.3 s, and 3.1 s
without either. Two complete copies took at most 0.14 s in those runs too.

## Tricks

| Trick | Without it | Verdict |
|---|---|---|
| The nodes' prefetching (deleted in `2baf68d`) | Nodes on Standard: 21.4, 19.7, 20.4 µs, against 20.1, 18.9, 21.7 at `6a90e0b`. Other changes lie between the two. | Stays deleted |
| The gateway's prefetching | Gateway: 12.9, 12.5, 12.7 µs against 12.5, 11.3, 12.1. Over the nodes' time, which drifted too, that is at most 0.2 µs. | Deleted in `858483a` |
| The gateway's `GOGC` controller | A chat turn of 100,000 tokens takes 9.3, 9.2, 8.1 ms of the gateway's CPU, against 6.9, 7.9, 7.1. It also [saves memory](request-cost.md). | Kept. The nodes' use of it enforces `--memory`. |
| `unsafe.String` | The same turn takes 12.9, 14.6, 13.3 ms of all members' CPU, against 12.0, 13.1, 12.1. | Kept |
| The generator's poller | With `net/http`'s reader (`443d6c2`), the generator takes 48, 50, 51 µs a token on Wide, against 24, 23, 22. | Kept: it would need nearly as many cores as the cluster. |
| `router/cache.go` | Not timed. The expiring cache of `golang-lru` has a goroutine and reads the clock, which the router may not. The plain one would need as many lines for expiry. | Kept |

## Result

| | `6a90e0b` | After | Goal | Roofline (computed) |
|---|---|---|---|---|
| Standard, µs a token | 34.2, 34.7, 47.1 | 38.0, 34.6, 48.0: **0.98** times the streams | 1.4 times | 18 |
| Wide, µs a token | 57.7, 54.0, 59.1 | 53.5, 50.0, 53.2: **1.08** times | 1.4 times | 17 |
| Large blocks, a node's cores | 2.47, 2.17, 2.19 | **2.49, 2.06, 2.14** | Half | 1.3 |
| Its longest gap, ms | 40, 41, 38 | 42, 38, 39 | 50 | 25 |
| Agent, ms for a turn's 200 tokens | 110, 110, 119 | **111, 149, 108** | Half | 37 |
| Protection delay on Standard, p99, ms | 5, 2.5, 5 | **2.5, 3, 5** | 2 | 0.7 |

The rows with four nodes were timed with the packing of partners, which has no effect below five partners. Valkey with huge pages took 46.6, 41.1 and 59.3 µs in the
same rounds, and log-only standbys 36.6, 30.3 and 42.0. With Large blocks, 6 of the 18 runs in the first table had gaps of 63 to 196 ms, all but one in the first round on a fresh guest.

Wide's roofline is 9 µs for the client's write and the engine, and 24 frames of 11 µs and 17 wake-ups of 20 µs for a step's 75 tokens. Agent has four streams on a node, so each
token has four writes and four wake-ups to itself; its new blocks add 12 ms. In its profile, system calls take 45% of a node. The protection delay's is the time in which the
state machines handle a step's 130 tokens.
