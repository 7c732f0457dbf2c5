# Separate machines: what broke at each size

> **Replaced** by [fleet-with-real-logs.md](fleet-with-real-logs.md). These runs used the first core.

All runs used virtual machines joined by user-space tunnels, with mutual TLS and three coordinators. Their processors differ by up to a factor of two. `benchmarks/fleet.sh` started the members. Everything here is measured, one run each.

## 16 machines

2,400 streams with 64 KiB blocks survived every fault, but twice there was a chain of failovers among healthy nodes, about 700 sessions in 10 s. Both times it began just after we set 1% packet loss on one node.

**Wrong guess: the packet loss.** Linux waits 200 ms before it retransmits, which equals the suspect timeout, and we supposed that the resulting repairs queued enough blocks to silence others. We lowered the retransmission delay to 45 ms, made the block window follow the achieved rate, and delayed repair by 75 ms. The chain came back unchanged. The three changes stayed, without a measured gain of their own.

**The probable cause** was the workload's timing: in both runs all sessions had just ended, and each node returned gigabytes to the kernel. A program that only frees 2 GiB raised the worst round trip of an idle machine from 5 to 103 ms, presumably while the hypervisor took the pages back. Freeing at 128 MiB/s still gave 90 ms. A node with running turns now returns 8 MiB/s. The next run had no false failover under the same packet loss, but its sessions did not end, so the fix itself is unconfirmed.

## 200 nodes

| Layout | Result |
|---|---|
| 15 machines of 8 cores, width 16, 4,000-token prompts | Collapse at 8,000 streams, with about 5,000 false failovers a machine. Each machine's tunnel is one thread, and it was saturated while half the cores were idle. |
| 50 machines of 2 cores, width 8, short prompts | 30,000 streams, but machines were up to 90% busy and gaps reached 1.2 s |
| 40 machines of 3 cores, 10 gateways | 30,000 streams, no false failover; gaps of about 200 ms from the busy gateway machines |

In the collapse, each pair's backoff started from zero, while every failover made new pairs. False suspicions of several peers now lengthen all of a node's timeouts. We did not repeat that layout.

## 2,000 nodes

At ccb965d: 400 machines with 5 nodes each, 94 gateway machines, 300,048 connections. 2.23 billion tokens verified, no session lost. A UDP packet every 15 s kept the tunnels to the gateways open.

1. **Planned moves held 135 streams for 2.6 to 23 s.** An overloaded machine was falsely suspected, came back, and was to become buddy again. A move suspends generation until its learner has the last block, and nothing bounded that. Why the learner stayed behind we inferred: the new adaptive window had shrunk to one block a round trip, about the rate at which new blocks appeared. The suspension now lasts 125 ms, the window stays above 512 KiB or 2% of the budget, and such a copy is cancelled once the session is repaired. `TestSlowLearnerDoesNotStopStream` fails without the bound.
2. **About 1,200 sessions failed over from nodes with no injected fault**, on 6 of the 400 machines. Two thirds were on one machine that was 88% busy.
3. **A rack with etcd's leader took 2.2 s.** Reads waited about 1 s and swaps another 1.2 s. The election is the smaller part; the rest is 12,000 requests finding a live endpoint and queueing.
4. **Repair took up to 47 s after the rack**, with a median of 6.3 s. We attribute the tail to the same window, and to width 8.
5. When all 300,048 sessions were deleted at once, one deletion got `directory_unavailable`.

The run was not repeated after the fixes: starting the machines and copying the program took 10 minutes, and we then left them idle for 7 more, which used up the machine time.

## 200 and 1,120 nodes on hosts with spare CPU

At 3ee5a97, with 4 nodes on 4 cores and about 2,200 streams on a gateway's 8 cores. The machine time did not allow 2,000 nodes at that density. [release-measurements.md](release-measurements.md) has the figures for 1,120.

A rehearsal on 32 nodes chose the layout. Width 8 kept a host 35% busy and width 28 48%, with the tunnel's one thread at 53%, so we used 16. It also showed that **scaling the link down penalizes logs**, which do not shrink with the blocks. At 1/32, with 5,000-token contexts, each survivor of a rack resumed about 30 sessions a second and the rest waited for the next second, up to 2.4 s. Our wrong guess was a read that hung until its 2 s timeout. The real runs were scaled by 16.

200 nodes, with 30,004 streams, met every goal except two of three crashes (127, 166 and 160 ms). Cutoffs took 353 and 373 ms, and a rack of 8 with etcd's leader 1.06 s when killed and 0.66 s when frozen. A node used 0.167 cores, 35 peers and 80 open files. At 1,120:

1. **Hosts half idle still gave gaps above 100 ms.** The longest gap of a second without faults had a median of 127 ms over the fleet and 82 ms at one gateway, where the generator itself stalled for 20 ms. The hypervisor took up to 20% of a host's CPU time. A crash's median pause was 82 to 110 ms, but its longest one, 168 to 254 ms, cannot be separated from that noise.
2. **35 sessions failed over from healthy nodes**, 11 of them during the ramp. Each time one host suspected one other, and a single host accounts for 17. In the one case that we examined, the suspected host had no stall. That points to the path between two hosts; we did not capture packets.
3. **The killed rack took 1.61 s.** Its 12,007 swaps were sent between 0.4 and 0.7 s, so reads now end with the election, and took 0.55 s at the median.
4. **The frozen rack took 3.12 s.** Swaps were sent by 0.9 s, but few completed between 0.8 and 1.4 s. 99% were done at 2.0 s, and 68 on seven nodes took until 2.5 to 3.0 s. The hypervisor took more than a core from one of the two remaining coordinators, and the other had restarted 27 s before.
5. One gateway host could not connect to any coordinator for 76 s after the start, and then worked.

To explain 4, 1,200 directory clients on 10 hosts repeated that burst 12 times against three coordinator hosts. It took 0.87 to 1.31 s. Our guess was the gateways, which reread the record of every paused stream four times a second, but adding those reads to every other burst changed nothing. With coordinators limited to 2 processors it took 1.25 to 3.00 s. In the two worst bursts the new leader stepped down after 0.6 s with "quorum is not active", and a second election followed. That fits the gap and the lost writes in 4, but etcd's log was off in that run, so it is **unconfirmed**. [etcd-burst.md](etcd-burst.md) reproduces the step-down on one machine and removes its causes. The next section repeats the burst on separate machines.

## 400 nodes with standbys

At ba73f9b, to check the fixes for etcd's burst: the layout of the 1,120 nodes with 10 racks of 40 and 60,004 streams, so that a rack again moves about 12,000 sessions. Coordinators ran with `--log-level debug`. 763 million tokens verified, with no refusal, rebuild or lost session. No node sent more than 89% of its budget in any 2 s. The hosts were noisier than before: the hypervisor took up to 53% of one's CPU time.

Each rack fault hit another rack and etcd's leader, with all three coordinators up and no session repairing. Times are in seconds.

| | Frozen | Frozen | Killed |
|---|---|---|---|
| Mean output tokens (computed) | 2,900 | 5,700 | 9,200 |
| Sessions failed over | 11,998 | 12,721 | 13,397 |
| Elections; new leader after | 1; 0.42 | 1; 0.36 | 1; 0.42 |
| `swap`, median (worst) | 0.25 (0.42) | 0.18 (1.09) | 0.14 (0.38) |
| `prepare`, median (worst) | 0.42 (0.74) | 0.32 (1.81) | 0.37 (2.48) |
| Failovers done, 99% | 1.07 | 1.32 | 1.62 |
| Longest pause at a client | 1.57 | 2.41 | 2.93 |
| Pauses above 1.5 s at gateways | 11 | 118 | 385 |
| Suspicions of healthy nodes within 1.5 s | 2 | 1,043 | 1,791 |
| A node's peers before and after, median | 35, 47 | 58, 81 | 80, 106 |
| Full protection | 14 | 26 | 55 |

1. **etcd no longer sets the pause.** No leader stepped down, and the median swap fell from 0.55 s. In the first fault the slowest failovers were on the host that had lost half its CPU time.
2. **The tail is now the log, and grows with it.** Of the preparations above 1 s, 122 of 122 and 658 of 721 followed the loss of an *owner*. A standby is the owner's partner, so the successor dials it only at the failure, and each survivor gained about 25 peers at once. The suspicions came 0.2 s later, and only 12 led to a failover. 214 of the 217 nodes with a slow preparation had one. We infer that the handshakes outlasted the suspect timeout, and that the whole log, 70 to 110 KB, then went to another node within the budget. No log line names the candidate, so this is **unconfirmed**. Clusters in which all nodes are partners cannot show it.
3. **A resumed leader revoked every lease.** Within 2.6 s of the end of the first freeze, which lasted 18 s, all 400 nodes and 28 gateways lost their registration and registered again. Presumably the old leader expired the leases before it had applied the new leader's snapshot. 91 sessions failed over from one healthy node, and the longest gap was 908 ms. After the second freeze only the frozen rack's leases ended.
4. **35 swaps took about 1.1 s while the second leader was frozen**, up to 12 s after the fault, presumably because they tried its endpoint first. Some were planned moves, which held healthy streams for up to 1.33 s.
5. **382 sessions failed over from healthy nodes**, 237 of them from three hosts. Two of those lost the most CPU time to the hypervisor, and the third had the 91 of item 3.
6. A crash and a cutoff before the rack faults took 187 and 440 ms, as the longest gap in the next 2 s. After them, during rebalancing, they took 929 and 516 ms. The run ended before the last repair did.

A rehearsal at 36585a4, on 18 nodes in 9 racks with 2,700 streams, had no false failover. With the leader, a frozen rack took 0.65 s and a killed one 1.29 s; a crash took 457 ms at about 8,800 tokens.

## 200 nodes with early connections to standbys

At 92a4c49, to check the fix for item 2 above: 10 racks of 20 and 30,002 streams on 50 node hosts and 14 gateway hosts, so that each survivor moves as many sessions as with 400 nodes. 414 million tokens verified, with no refusal, rebuild or lost session. No node sent more than 87% of its budget in any 2 s.

**This is an easier case**, and the machine time allowed no run of ba73f9b at this size. etcd gets half the swaps, more of the standbys are partners anyway, and the hosts were quieter at the start: the longest gap of a second without faults had a median of 89 ms, against 179. The first rack fault of the 400 nodes was left out; the other two had the same schedule, each with etcd's leader and no session repairing. Times are in seconds, with the figure for 400 nodes in brackets.

| | Frozen | Killed |
|---|---|---|
| Mean output tokens (computed) | 5,700 | 9,200 |
| Sessions failed over | 6,010 [12,721] | 6,457 [13,397] |
| Elections; new leader after | 1; 0.42 | 1; 0.32 |
| `swap`, median | 0.05 [0.18] | 0.14 [0.14] |
| `swap`, worst | 1.06 [1.09] | 0.38 [0.38] |
| `prepare`, median | 0.29 [0.32] | 0.25 [0.37] |
| `prepare`, worst | 0.67 [1.81] | 1.08 [2.48] |
| Preparations above 1 s | 0 [122] | 4 [721] |
| Longest pause at a client | 2.05 [2.41] | 1.42 [2.93] |
| Pauses above 1.5 s at gateways | 34 [118] | 0 [385] |
| Suspicions of healthy nodes within 1.5 s | 23 [1,043] | 60 [1,791] |
| A node's peers before and after, median | 127, 146 [58, 81] | 140, 157 [80, 106] |
| Full protection | 21 [26] | 45 [55] |

1. **The log's tail is mostly gone.** Suspicions of healthy nodes fell about 23 and 15 times for each survivor, which supports the inferred cause. The worst preparation still grew with the context, and the nodes with the slowest ones had again suspected a healthy node. Two points do not show where that leads for longer contexts.
2. **The fix costs connections, without any fault.** In the 50 s after the logs got standbys, at about 3,500 tokens, a node's peers rose from 35 to 127 of the 199 other nodes, and its open files from 80 to 263. The run ended with 145 peers, and 185 at most. A node's cores rose from 0.155 to 0.170, which includes the standbys' own traffic. A buddy connects to the standby of each running session, so the bound is the partners plus twice the streams, about 335 here (computed), whatever the scatter width. We did not measure it above 200 nodes. Standbys that are partners of both members would avoid it; we have not tried that.
3. **Swaps of about 1.05 s now set the frozen rack's pause.** All 34 pauses above 1.5 s had one, on two nodes, and the longest pause without one was 1.20 s. So had 21 planned moves, until 3.3 s after the fault. All were sent after the election. The time matches `slowHedgeDelay`: for 2 s after a late answer, a write waits 1 s instead of 250 ms before the client tries another endpoint. Both freezes with such swaps, here and with 400 nodes, overlapped another coordinator's compaction, and the one freeze that did not had none. A client that leaves a compacting coordinator prefers a random other one before it has probed it (`avoidEndpoint`), which may be the frozen one. No log line names the endpoint, so this is **unconfirmed**.
4. **The resumed leader revoked leases again**, 5 to 7 s after a freeze of 26 s: those of 165 healthy nodes and all 14 gateways. No session failed over, and the longest gap was 835 ms.
5. 67 sessions failed over from healthy nodes, 41 of them just after the killed rack.
6. A crash and a cutoff before the rack faults took 142 and 405 ms. After them, during rebalancing and at 11,700 and 12,900 tokens, they took 376 and 484 ms, and full protection 17 and 16 s. Six sessions were repairing before that crash. None of the four was followed by a suspicion of a healthy node within 1.5 s.

## Long runs

- 96 streams on 6 nodes, random faults: 74 minutes, 537 faults, 177,000 tokens a stream, no failure, longest gap 838 ms. It was to last 90 minutes and ended with the machine time.
- A second run, sampled for 52 minutes: goroutines, descriptors, the gateway (32 MiB) and the coordinator (50 MiB) stayed flat. The nodes' heap grew by about 35 bytes for each token and copy. That is the log, which a resume from any offset needs, so memory beyond the blocks is *not* flat. It is 1% of 64 KiB blocks (computed).
- The first attempt at the whole 90 minutes, at 4ffc8b8, failed its 3 s limit with a pause of 6.45 s. We had confined it to 2 cores and then started the second attempt on them too; its five worst pauses all came after that. Every token verified.
- The second attempt, at 48ed6a1 on 4 cores: 91 minutes, 634 faults, 216,388 tokens a stream on average, longest pause 1.03 s. Late in the run a crash paused streams for up to a second, probably because those few cores then had to move and index logs of 2.6 MB.
- A series with 100,000-token contexts lost 10 sessions at its 35th fault. We had given 8 nodes `--memory 8G` each on a 32 GiB machine, and the kernel killed one for lack of memory. Returning memory slowly makes such overcommitment fail sooner.
- False failovers in 30 minutes of continuous kills on an 8-core machine: none at 71% CPU (278 kills), 33 sessions at 75% (375 kills) and 147 at 84% (290 kills). Each run had a different commit, and only the first predates the `GOMAXPROCS` that follows the load, so we cannot tell the load's effect from that change's. [false-suspicion.md](false-suspicion.md) has the cause.
