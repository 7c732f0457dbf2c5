# False suspicions and stalls

> **Partly replaced** by [second-observer.md](second-observer.md), which shortened the timeout. These figures are from the first core.

## Problem

Healthy nodes were failed over in three situations: two running nodes replaced each other just
after a rack's loss ([independent-check.md](independent-check.md), violation B), continuous kills
at 75 to 84% CPU moved 33 to 147 sessions in 30 minutes ([fleet.md](fleet.md)), and a test with a
million-token prompt failed under the race detector. A flood of long prompts also raised the p99.9
token gap by up to 17.5 ms.

All figures are measured. Unless stated otherwise they are from 6 cores of a virtual machine whose
other cores were busy, with up to 13% of the time stolen by its host.

## Evidence

A throwaway build logged `TCP_INFO` and the unread bytes of both connections at each suspicion,
every late timer, and every long hold of the driver's lock. It kept an execution trace of the
last second. One run of `tandem bench --nodes 9 --streams 1350 --max-tokens 800 --fault kill
--fault-interval 0s` had 16 suspicions of running nodes.

- **No peer was silent.** In all 16, the kernel had received bytes from the peer within the last
  100 ms, mostly within 40 ms. No socket had unsent bytes or a retransmission in progress.
- **The frames were waiting.** In nine, 2 to 8 KB of frames were unread on the suspecting
  side. In the others the peer's frames were read in time but carried an old echo. Progress is a
  round trip, so the backlogs of both sides add up to the 200 ms.
- **Why a backlog grew:** a reader took the lock once for each frame, behind all other readers and
  engine results, and with one processor it also yielded after each frame. One node's goroutines
  waited 4.1 s for mutexes in one trace.
- **More processors made it worse.** Every node had runnable goroutines, so it took all 6
  processors. One then ran for 121 ms while its threads waited 1,112 ms for a core. A change of
  `GOMAXPROCS` stopped the world for 41 ms, and a garbage collection for 76 ms.

## Changes

1. A peer whose bytes still reach the kernel gets 400 ms longer (`link.Network.IsSending`). The
   kernel's time of receipt does not depend on this process's backlog, and a frozen or cut peer
   sends nothing, so those are detected as before: 10 freezes paused streams for 270 ms (median),
   against 278 ms. The extension ends if the kernel has to retransmit, which is what a one-way cut
   causes. A one-way cut behind a proxy looks like a backlog to the side that still receives.
2. A reader delivers all frames of one read under one lock, from a buffer of 32 KiB instead of 4.
   TLS returns one frame for each read, so it gains nothing there.
3. A run queue adds processors only above 45% utilization.

Three alternating runs of 35 s with 11 nodes and 1,650 streams, at 86 to 96% CPU. Changes 1 and 2
were not measured separately. The last row has no run-queue rule at all; the threshold of change 3
keeps it for a gateway that is saturated on half a core.

| | Failovers from healthy nodes | Nodes' µs per token |
|---|---|---|
| Before | 320, 1,340, 149 | 55.9, 48.9, 48.8 |
| Changes 1 and 2 | 0, 0, 0 | 49.7, 50.0, 46.0 |
| And no processors for a run queue | 0, 0, 0 | 44.9, 42.9, 42.4 |

Letting the lock's holder run the waiting inputs (flat combining) was considered and not built:
it does not help while the kernel has descheduled the holder.

## One silent pair

**Wrong guess: violation B was such a backlog, and TCP was innocent.** A throwaway program that
sent bursts of 600 KB on 120 loopback connections saw no delay above 34 ms, with BBR or Reno and
with any buffer. Then the first long run after the changes above, at 86% CPU, showed violation B
within 30 kills: just after a kill, two running nodes suspected each other after 625 and 610 ms and
moved 25 sessions, and no third node suspected either. After another kill, prepares between one
pair took 620 ms.

The earlier runs' logs already had the cause, in lines that nobody had read: a control connection
with 60 KB unsent, nothing in flight, and a peer's window of 15 to 57 KB, for 200 to 300 ms.

- Linux scales the receive window by the ratio of payload to memory in recent segments. After
  frames of about 650 bytes, an empty buffer of 128 KiB offered 52 to 59 KB.
- A loopback segment has 64 KB. A failover's logs fill one, and the sender does not split it. The
  receiver has nothing unread, so it sends no larger window.
- Everything behind that segment waits for the probe timer, whose 200 ms do not follow the lowered
  retransmission timeout. That fits the 218 ms of violation B; with one doubling it would be 600 ms.

A second throwaway program with such frames reproduced a stall of 208 ms with an empty receive
buffer, on 1 of 20 connections. Whether it happens depends on automatic tuning, so two more
programs, and two runs of 90 s with the logging build, did not. Block connections have had a 3 MiB
buffer since a similar stall ([cpu-per-token.md](cpu-per-token.md)); now control connections have it
too, and their window after the same frames was 2.4 MB. With 1,500-byte packets, the window always
holds a segment.

## Long prompts

A node with one processor polls its sockets only when no goroutine is runnable, or every 10 ms.
The prefill goroutine receives its next chunk from its own flush, so it never blocks, and the
load-following `GOMAXPROCS` reacted after 41 to 82 ms, when the prefill was nearly over. Now a long
prefill, tokenization, restore or request body first reserves three processors
(`processors.Reserve`).

`go test ./test -v -namespaces -run InterfaceBudget/shaped=false`, on an idle 32-core machine. The
first three runs of each row alternated.

| Rise of the p99.9 token gap, ms | Long prompts | Repair |
|---|---|---|
| Before | 8.7, 13.7, 11.5 | 0.0, -1.7, -0.2 |
| After | 0.8, 1.4, 0.9 | 5.7, **20.8**, 0.1 |
| After, three more runs | 12.3, -0.9, 0.9 | 0.7, -1.0, 7.1 |
| With later changes of repair | -1.5, -0.2, 1.9 | -2.9, -1.5, -0.2 |

The 20.8 ms failed the test, and its cause is unknown. The six runs that followed recorded when
gaps above 44 ms occurred during repair: in a few clusters, none of them with a reconfiguration.
The 12.3 ms was the first run on a new machine, whose memory the hypervisor had yet to supply.

## A million tokens

**Wrong guess: the nodes' handling of the 4 MB log.** In the failing test all members share one
process with two processors. Its trace showed the gateway copying the 25 MB body for up to 475 ms
at a time, which Go cannot preempt, while the garbage collector occupied the other processor
waiting for that goroutine. Reads of a body are now at most 256 KiB. The test then passed 12 times
of 12 with the race detector on 2 cores.

In separate processes, each member held its lock for 20 to 44 ms while it copied a 4 MB input
several times into new memory. A large frame is now copied twice instead of six times, and tokens
are encoded outside the lock. With `tandem bench --nodes 3 --streams 60 --block-size 256
--instant-prompts --flood 1 --flood-tokens 1000000`, the other streams' longest gap fell from 132
and 87 ms to 71 and 77 ms, and p99 from 74 and 65 ms to 47 and 48 ms.

## Thirty minutes of kills

At 48ed6a1, `tandem bench --nodes 10 --streams 1400 --max-tokens 800 --memory 2100MiB --fault kill
--fault-interval 0s --duration 30m` kept 6 cores 82% busy, and 2% more was stolen. In 303 kills no
healthy node was failed over, and 98.6 million tokens were verified. At that load the pause was
231 ms (median) and at most 410 ms. Once, one peer noticed a kill only by the timeout.

## What remains

- A process that gets no CPU at all for `--suspect-timeout` cannot be told from a frozen one. The
  longest such stall in the runs above was 156 ms.
- macOS does not report when a connection last received data, so it has no extension.
- The remaining copies of a 4 MB input still hold the lock.
