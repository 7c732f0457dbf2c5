# Members that lack CPU

Replaces the gateway's rule of [bug-saturated-gateway.md](bug-saturated-gateway.md) and [bug-longer-path-refuses-sessions.md](bug-longer-path-refuses-sessions.md).

## Problem

A member that lacked CPU did not slow its streams, but stopped them. Both leases need a round trip below about half a second, and nothing kept the queues that short. Peers then took the delay for a failure, and each failover added work. With [three voters](three-voters.md), a drain on one shared core even ended streams.

The gateway inferred an overload from round trips. That needed seven constants to tell a queue from a longer path, and still failed in both directions.

Figures are measured with real processes on a busy machine, unless marked as simulated. A cell lists all runs of that version.

## The signal

The driver's timer yields once, takes the state machine's mutex, and reports how late it is. That covers the kernel's run queue, Go's and the mutex, and needs no baseline. Every frame carries the resulting state in two spare bits of its header.

**It is a lower bound.** Nodes with a delay of 90 ms had round trips of up to 1.9 s, because frames also queue in sockets. So the signal only switches on the rules that bound those queues.

## A drain of six of eight nodes on one core

`drain_under_cpu_shortage`, with 600 streams. Each row adds to the last.

| Change | Longest pause, s | Logged failovers from healthy nodes |
|---|---|---|
| None | 9.9, and 3 streams ended | 569 |
| At most two `Append`s of a session in transit | 8.5, 6.5 | 989, 1,075 |
| A second's timeout if either end is contended; a contended node takes an old echo as progress | 4.8, 6.2 | 66, 477 |
| Waiting sessions are reconciled every 250 ms instead of 25; an `Append` times out only once it is echoed | 5.2, 2.7 | 128, 115 |
| A window of background jobs | 4.3, 3.2, 5.3, 4.8, 2.4, 3.2 | 31, 0, 0, 179, 0, 0 |
| The log copies of running turns pass through that window | 0.79, 0.74, 0.71, 0.77 | 0 in each |

The third row refused 161 and 51 of the streams. With the thresholds raised, two later runs had 2.0 and 1.4 s, and 0 and 24 failovers.

**Wrong guess: the third voter's CPU.** The cause was the last row. A running turn bypassed the background queue, so six nodes offered two receivers 500 logs in the first second. Counting the messages by type showed it. The price is that such a drain now moves about 50 sessions a second.

A pass over the waiting sessions took 40% of a receiver's CPU, because it outlasted the tick that made it due again.

**The limit on `Append`s first applied always.** In the simulator, streams behind 50% packet loss then paused for over 3 s: after a stall, only two old `Append`s commit, and they renew no lease. It now needs a contended node.

## A burst of requests on one core

`cpu_shortage` offers 900 streams to 24 nodes, a gateway and etcd on one core.

| Version | Admitted | Longest pause, s |
|---|---|---|
| Before | 27 | 6.6 |
| Refusal from a delay of 50 ms | 46, 30 | 11.3, 3.2 |
| The same, and the gateway yields after every fourth accept | 118, 63 | 0.44, 0.43 |
| Refusal from 150 ms | 338, 242 | 4.7, 6.4 |
| From 125 ms, and eight creates at a time from 50 ms | 198 to 258 | 4.7 to 9.1 |
| The same, and a sample without a measurement repeats the last (chosen) | 67, 53, 76, 85 | 1.3, 1.3, 0.9, 1.2 |

Refusal from 50 ms also refused a quarter of an ordinary ramp on two shared cores. The last two failing rows had a flaw of the meter: the longer the timer waited, the more samples counted as 0.

**The price of the yield** is that a starved gateway leaves connections in the kernel's queue for many seconds, including those of clients that want to resume. Answering them sooner would stop its streams.

## A stall is no overload

The rule above refused creates from a mean of each sample's longest delay. A hypervisor's stalls reach that too, and so did eight clients under the race detector, and 128 clients with one-token turns while no stream ran. Refusing frees nothing in any of these. Three changes replace it:

- **Only a standing delay counts.** After a stall, the next timer is on time. A member is now overloaded once no timer of three samples was, as in CoDel. Stalls still make it contended, because longer timeouts are right for them.
- **The effect is a limit on calls, not a refusal.** The gateway keeps the calls that it has, and always may have 16. Further creates wait in order, or in the gateway's queue.
- **Afterwards the limit doubles every 2 s,** which replaces the window of eight creates. Otherwise all that waited would start at once.

| Standing delay from | `cpu_shortage`: admitted (longest pause, s) | The same with 65% of the CPU withheld | Simulated gateway: admitted of 500 |
|---|---|---|---|
| The former rule | 125 (1.7) | | 304 |
| 50 ms | 120 (1.0) | 24 (8.1), 29 (4.4) | 335 |
| 30 ms (chosen), with the queue, which keeps offering creates | 331 (1.2), 199 (1.1); 99 (1.4) and 74 (5.0) with 50% withheld | | 248 |
| 20 ms | 139 (1.6); 42 (1.2) with 50% withheld | 18 (5.4), 32 (2.6) | Not comparable: that run ended early |
| 10 ms | 129 (0.7) | | |

The CPU was withheld by real-time threads, in bursts of about 6 ms and stalls of 150 to 800 ms. **At 65% no rule can pass:** the script's 26 processes then pause even 18 streams. At 50%, one of three runs failed too. CI runs it on the [guest clock](guest-clock.md), where four runs at 50% paused for 1.1 to 1.5 s. `drain_under_cpu_shortage` paused for 2.4 to 3.9 s in four runs at 50% on the real clock.

**Rejected: four consecutive long delays,** instead of samples. The simulator measures each frame, so one burst counted, and its gateway admitted 88 streams of 500.

## Idle sessions of a slow node

On 126 nodes, hosts lost 50 to 90% of their CPU for 10 to 30 s. Six nodes found themselves slow, and moved 57,778 mostly idle sessions, for a minute after their hosts had recovered. Idle sessions now stay until their next turn, a drain or a failure of that node. In `TestSlowNodeKeepsIdleSessionsUntilItDrains`, none of 30 moves (24 before). The price is that a next turn on a node that stays slow first has to move its session.

## Failovers that follow a failure

With hosts at a twentieth of the link budget, 4 of 24 simulated seeds of `TestRackLossOnSlowHosts` had false failovers, one of them 480 with a pause over 3 s. Each began 200 to 300 ms after the crash, when a slow host's queue first reached about 100 ms. No ping had shown a delay yet. A session with two voters then had a lone survivor, whose copy is not paced, and that caused the next.

| Option | Seeds with false failovers |
|---|---|
| None | 4 of 24 |
| A copy's window doubles at most every 50 ms | 1 of 8 |
| At most every 100 ms | 1 of 24 |
| A crash counts as a delay of 100 ms, which decays over 10 s | 0 of 24 |
| For a second after any suspicion, new pings get 250 ms | 0 of 40 |
| The same, only after a refusal or a confirmed silence (chosen) | 0 of 24 |

The fourth would have slowed the detection of a second fault for seconds. The last two leave the pings before the failure alone, so a frozen rack is detected as fast as before.

## One lost packet, and a late owner

On separate machines, the only false suspicions without steal came after 205 to 222 ms, at both ends of a path: one retransmission, against a timeout of 200 ms. A peer that answers the second observer now gets 250 ms from the first ping. A cut of a single path is therefore detected after 300 ms instead of 200. Of 800 simulated seeds of a lossy rack, 4 failed before this and the previous change, 2 between them, and 1 after both.

On 240 nodes, a follower without blocks took over from an owner that was 2 to 3 s late but still sending, and prefilled for 10 s. Such a follower now waits up to 4 s if the prefill would exceed the pause limit anyway. That adds 2.7 s where the owner never hears again. Neither change has run on separate machines.

## A gateway that loses its CPU

`starved_gateway.py` lets a gateway with 3,000 streams at 4 tokens a second share its core with eight busy loops. One message for each stream then takes longer than the gateway's lease, so even flow control delivered nothing.

| Version | Longest pause, s |
|---|---|
| Before | 11.6, the whole time |
| A stream's messages four round trips apart, at most 1.5 s; a tick every 150 ms | 7.8, 4.8 |
| At most 1 s, and no spacing after a discarded message | 1.65, 4.4 |

**So this is better, but not reliably within 3 s.** With twelve loops, the second version still paused for 8 to 11 s. Client writes took 27% of the gateway's CPU there, garbage collection 16%, ticks 18% and the logging of pauses 8%.

Later runs on four cores did not reproduce the 4.4 s. That same version paused for 1.35 and 1.41 s, and the one with the standing delay for 1.05, 1.29 and 1.32 s, or 1.85 s with twelve loops. Client writes then took 87% of the gateway's CPU. Nothing was changed for this case, so the cause of the 4.4 s is unknown.

In the simulator, a gateway that slowed fivefold suspected all nodes, and its search for relays kept its queue full. A contended member now adds its own delay to the timeout, and searches for a relay only for a suspected peer.

## Handing over

A starved node moved its sessions after 2 s to peers on the same cores, which looked better only while they had less work. It now waits 5 s, which outlasts a burst. A node whose round trips exceed the lease is still replaced after a second by peers that are not contended.

## Slow first tokens in a ramp

On 60 machines, a first token had taken 0.34 s at the median and up to 12.8 s. **The likely cause is the link budget.** That layout had 1 Gbit/s and blocks of 16 bytes. A prompt of 100,000 tokens then takes about 2 MB of its owner's 11 MB/s (computed): two logs, and 6,250 blocks that are charged mostly for their headers. Inputs take turns, so beyond about five prompts a second all of them finish late. Four nodes on one machine, with 400 such prompts:

| Prompts a second for each node | 369a5d5: median (worst), s | With three voters |
|---|---|---|
| 2.5 | | 0.17 (0.69) |
| 5 | 0.42 (1.6) | 0.55 (1.7) |
| 10 | 10.6 (13.3) | 10.1 (14.7) |

The original run's rate was not recorded. Its median fits about five a second, at which the copies after its 175 false failovers would have taken single nodes past the limit.

In the simulator, with 12 such nodes and two seeds:

| Prompts a second for each node | 1.2 | 2 | 3 | 4 | 5 | 8 |
|---|---|---|---|---|---|---|
| Median, s | 0.10 | 0.13 | 0.18 | 0.29 | 0.44 | 1.4 |
| p99 of the worse seed, s | 0.55 | 0.41 | 0.56 | 0.97 | 1.3 | 2.9, and rising |

**This is unchanged, because no order of the copies helps above the budget.** Serving inputs one after another would halve the median there, but not the p99. A refusal would only move the wait to the queue. Charging a packet's header once for each answer would raise the capacity by at most a quarter (computed), and only for blocks of a few bytes. `TestRampWithinLinkBudget` keeps the goal of 1 s at three prompts a second.

**Wrong guess:** that new prompts waited behind rebuilds of 10 s. The fake engine computes instant prompts beside those.

## A fault's swaps

With three voters a fault causes half as many failovers again, and etcd's time for them sets the pause. **This is unchanged.** Members and coordinators already batch swaps, and the swaps that stop no stream already wait. Each of the others belongs to a paused stream, because a commit needs every node of the record.

| Option | Why not |
|---|---|
| An owner continues without a standby that refuses connections | A firewall can cause refusals. That standby could later take over with an older log. |
| The same, once the standby's end is proven | Only a process's crash can be proven, and a rack usually loses power or its network. |
| One key for each owner and failed follower, which that follower's swaps require to be absent | It would leave a third of the urgent swaps (computed). It changes rules 13 and 23 and needs its own cleanup, and was not built. |
