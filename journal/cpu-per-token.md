# CPU per token

> **Partly replaced** by [cost.md](cost.md): these figures are from the first core, which pushed its blocks.

## Problem

At the `baseline` tag a token cost 45 µs, of which the nodes took 31. The roofline is 17 µs,
and the goal 23. A node with 150 streams is idle most of the time and woke about 30 times a
step. In its profile, the runtime's monitor thread and context switches took a third of the
time, and the engine 7%.

All figures were measured on an otherwise idle 32-core virtual machine, with
`tandem bench --nodes 8 --streams 1200 --start-rate 1500` for 4 to 6 s. The variants ran
alternately. Runs of one variant differ by up to 2 µs.

## Each change by itself

Each row adds one change to the row above it.

| Change | Nodes' µs per token | Median gain |
|---|---|---|
| `baseline`; the launcher gave each node `GOMAXPROCS=4` | 31.4, 31.0, 31.3 | |
| Raw non-blocking system calls on block connections | 25.5, 23.7, 25.3 | 6.0 |
| A step's blocks written directly, just before their frame | 23.2, 24.9, 25.1 | 0.4, within the noise |
| `GOMAXPROCS=2` | 20.2, 21.2, 20.4 | 4.5 |
| `GOMAXPROCS=1` | 17.4, 18.3, 17.4 | 3.0 |
| Yield before a flush, so that ready frames share it | 14.4, 16.4, 16.7 | 1.0 |

**Wrong guess:** the direct write was expected to be a large gain, since it removes a goroutine
start and a second acknowledgement. It was not measured separately with one processor.

## One processor, without being limited to one

The largest gain is `GOMAXPROCS=1`. With an idle processor, Go wakes a thread for every
goroutine that becomes runnable, and that thread usually finds nothing to do. But one processor
is wrong for a node that prefills, repairs at 100 Gbit/s or runs a heavier engine, and for most
gateways. So each member samples its CPU time and sets `GOMAXPROCS` from it
(`internal/member/processors`). That cost 16.6, 17.6 and 16.4 µs, about the same as a fixed 1.

CPU time alone would be misleading on a contended machine, where a saturated thread gets half a
core and looks half idle. So a persistent run queue adds processors too. That rule came from
reasoning, and had to be narrowed; see [false-suspicion.md](false-suspicion.md).

| 480 new sessions a second, µs per token | Nodes | Gateway | Coordinator |
|---|---|---|---|
| `--max-procs 32` | 68.7, 65.6, 64.0 | 33.5, 32.7, 32.1 | 25.2, 24.4, 23.4 |
| Following the load | 49.9, 47.6, 48.1 | 31.3, 29.5, 28.9 | 26.0, 24.4, 23.0 |

The price is latency: a buddy with one processor acknowledges nothing during its own step.
One run with `--max-procs 4` had a protection delay of at most 2.5 ms at p99, against 3 to 5 ms,
for 7 µs more. [failover-time.md](failover-time.md) has the effect on a crash.

## Attempts that failed

| Attempt | Without | With | Decision |
|---|---|---|---|
| At least 4 active partners instead of 8 (nodes' µs) | 14.4, 16.4, 16.7 | 17.6, 17.1, 16.2 | No gain, and repair would be slower. With 8 nodes the takeover reserve may have widened the set again; that was not checked. |
| The goroutine that reads a frame writes to the clients (gateway's µs) | 13.4, 13.2, 12.6 | 12.2, 12.9, 13.1 | Within the noise |
| The yield with two processors, together with the two above (nodes' µs) | 20.2, 21.2, 20.4 | 21.1, 22.7, 21.4 | It now runs only with one processor. |

**Faulting block memory in ahead of its use** is commit `4f518da`, which `3faa110` removes.
Where the hypervisor has yet to supply the memory, page faults were 43% of a node's profile,
and the nodes cost 50 µs a token. A background goroutine populated up to 16 MiB ahead.

| | Without | With |
|---|---|---|
| New memory: protection delay p90, bucket bound in ms | 10, 10, 10 | 5, 3, 3 |
| New memory: p99 | 25, 25, 25 | 25, 25, 25 |
| Memory that the guest had used before: nodes' µs | 16.6, 17.6, 16.4 | 17.3, 16.5, 17.2 |
| Resident memory over block bytes | 1.080 | 1.094 |

It left p99 unchanged, probably because a goroutine in a long system call keeps the only
processor until the monitor thread takes it away.

Two ideas were dropped without a measurement. Skipping the read that returns `EAGAIN` is unsafe
with Go's edge-triggered poller: an end of file that arrives with the last data would be missed,
and that is how a crash is detected. One epoll loop for all connections would put frames behind
bulk blocks, and saves the same wake-ups as one processor does.

## Gaps without any fault

The idle machine showed longest gaps of 70 to 130 ms in more than half of all runs, for very few
tokens, and in none of three runs with 16-byte blocks. `ss -tim` showed drops and time limited by
the receive window on block connections. The receive buffer starts at 128 KiB, which is two blocks.

| Six runs each | Longest gap, ms | Nodes' µs, median |
|---|---|---|
| Kernel defaults (BBR) | 47, 76, 69, 36, 37, 77 | 18.8 |
| Receive buffer grown for 3 MiB (**chosen**) | 38, 34, 34, 36, 36, 39 | 19.3 |
| Reno | 43, 38, 34, 36, 36, 36 | 20.9 |
| Both | 38, 38, 41, 38, 35, 33 | 20.5 |

These four ran at the same time on 8 cores each. `SO_RCVBUF` is capped by `net.core.rmem_max`
and ends automatic tuning, so the buffer is grown by raising `SO_RCVLOWAT` and lowering it again.

## Cache misses

The state machine's samples were on the first load of each object: replica, log, turn, follower,
reader and so on. A step moves about 2 MB of blocks through the cache, so all of them are cold, and
each load waits for the one before. Go has no prefetch instruction. But a short loop that only
reads those objects for a batch of sessions lets the CPU overlap the misses of different sessions
(`session/prefetch.go`). The protocol's code and data layout stay as they were.

A frame does not list its sessions in advance. So each tick notes the running sessions of every
peer, and the peer's next `Append` or `Ack` prefetches them.

These gains are below the noise of the total, so they were measured with `perf record -g`, as the
time in the functions concerned, including their callees and the prefetching. The load was
`tandem bench --nodes 4 --streams 520 --start-rate 1500 --warmup 1s --duration 6s` on 4 cores of a
busy machine, where a miss probably costs more than on an idle one. The variants ran alternately.

| Prefetch before | Time in | Without, µs per token | With | Decision |
|---|---|---|---|---|
| A tick | `tick` | 1.33, 1.40, 1.51 | 0.81, 0.77, 0.91 | Kept |
| A peer's appends | `handleAppend` | 2.18, 2.07, 2.47 | 1.09, 1.04, 1.16 | Kept |
| Recording a step | `HandleStepped`, `sendAppends` | 1.45, 1.47, 1.32 | 0.96, 0.92, 1.04 | Kept |
| A peer's acks | `handleAck` | 1.59, 1.67, 2.00 | 0.76, 0.71, 0.79 | Kept |
| All four, as committed, in a later series | All of these, and the scheduler | 7.5, 7.3, 7.4 | 4.8, 5.3, 4.1 | |
| A writer's 16 streams | The gateway's writers, without the system call | 3.04, 3.03, 3.07 | 2.36, 2.26, 2.16 | Kept |
| Appends and acks: the entries of the replica map too | `handleAppend`, `handleAck` | 1.93, 1.88, 2.03 | 1.89, 1.53, 1.85 | Within the noise |
| A node's events: their calls and routes | The router's frames and ticks | 1.96, 2.09, 1.95 | 1.90, 1.81, 1.83 | Too little for its 25 lines |

**Wrong guess:** acks arrive within a millisecond of the step, so its prefetch was expected to
cover them. It changed nothing there.

Writing to a client's descriptor directly would skip three cold objects of Go's `net` package,
0.6 µs in the profile. It was not tried: those objects keep a closed and reused descriptor from
receiving another client's tokens.

The total was measured on a 32-core virtual machine that ran nothing else, in six alternating runs of
`tandem bench --nodes 8 --streams 1200 --start-rate 1500 --warmup 2s --duration 8s`. The second
commit also has the [shorter framing](framing.md) and unrelated changes.

| Commit | µs per token | Median | Nodes | Gateway |
|---|---|---|---|---|
| `fa9e1ac` | 30.4, 39.7, 36.6, 30.8, 32.4, 33.1 | 32.8 | 19.2 | 13.0 |
| `88b585f` | 30.2, 29.1, 32.3, 30.3, 33.1, 31.3 | 30.8 | 17.7 | 12.6 |

The profiles had suggested 3.5 µs. The medians differ by 2.0, and the fastest runs by 1.3, both
within the first commit's range. So this series does not establish a gain. Protection delay and
the longest gap did not change.

A later series of three alternating runs gave 26.9, 30.6 and 28.0 µs at `b32a706`, and 25.6, 26.7 and
28.0 at `92a4c49`, also within the noise. Valkey with huge pages cost 39.3, 47.1 and 39.9 µs in it.

## What remains

A token costs about 30 µs; [release-measurements.md](release-measurements.md) has the breakdown. Half of Valkey's cost would be
20.3 µs, which is less than token replay needs (21.7) while it copies nothing.

- About 40% of the state machine's remaining time is the prefetching itself. The next step would be to
  keep the fields of the token path in one array.
- Frames and wake-ups take 5 µs, against a roofline that assumes one buddy for the whole node.
- Creating and deleting a session costs 8 ms, as much as 270 tokens. Its profile is flat.
- With HTTPS a stream takes 23 KiB of gateway memory, and 41 KiB after a prompt of 10,000 tokens.
  The failed HTTPS run of [client-writes.md](client-writes.md) did not recur in one run on the
  idle machine.
