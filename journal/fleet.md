# Separate machines: what broke at each size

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

At 3ee5a97, with 4 nodes on 4 cores and about 2,200 streams on a gateway's 8 cores. The machine time did not allow 2,000 nodes at that density. docs/performance.md has the table.

A rehearsal on 32 nodes chose the layout. Width 8 kept a host 35% busy and width 28 48%, with the tunnel's one thread at 53%, so we used 16. It also showed that **scaling the link down penalizes logs**, which do not shrink with the blocks. At 1/32, with 5,000-token contexts, each survivor of a rack resumed about 30 sessions a second and the rest waited for the next second, up to 2.4 s. Our wrong guess was a read that hung until its 2 s timeout. The real runs were scaled by 16.

200 nodes met every goal except two of three crashes (166 and 160 ms). At 1,120:

1. **Hosts half idle still gave gaps above 100 ms.** The longest gap of a second without faults had a median of 127 ms over the fleet and 82 ms at one gateway, where the generator itself stalled for 20 ms. The hypervisor took up to 20% of a host's CPU time. A crash's median pause was 82 to 110 ms, but its longest one, 168 to 254 ms, cannot be separated from that noise.
2. **35 sessions failed over from healthy nodes**, 11 of them during the ramp. Each time one host suspected one other, and a single host accounts for 17. In the one case that we examined, the suspected host had no stall. That points to the path between two hosts; we did not capture packets.
3. **The killed rack took 1.61 s.** Its 12,007 swaps were sent between 0.4 and 0.7 s, so reads now end with the election, and took 0.55 s at the median.
4. **The frozen rack took 3.12 s.** Swaps were sent by 0.9 s, but few completed between 0.8 and 1.4 s. 99% were done at 2.0 s, and 68 on seven nodes took until 2.5 to 3.0 s. The hypervisor took more than a core from one of the two remaining coordinators, and the other had restarted 27 s before.
5. One gateway host could not connect to any coordinator for 76 s after the start, and then worked.

To explain 4, 1,200 directory clients on 10 hosts repeated that burst 12 times against three coordinator hosts. It took 0.87 to 1.31 s. Our guess was the gateways, which reread the record of every paused stream four times a second, but adding those reads to every other burst changed nothing. With coordinators limited to 2 processors it took 1.25 to 3.00 s. In the two worst bursts the new leader stepped down after 0.6 s with "quorum is not active", and a second election followed. That fits the gap and the lost writes in 4, but etcd's log was off in that run, so it is **unconfirmed**. [etcd-burst.md](etcd-burst.md) reproduces the step-down on one machine and removes its causes; the fleet run was not repeated.

## Long runs

- 96 streams on 6 nodes, random faults: 74 minutes, 537 faults, 177,000 tokens a stream, no failure, longest gap 838 ms. It was to last 90 minutes and ended with the machine time.
- A second run, sampled for 52 minutes: goroutines, descriptors, the gateway (32 MiB) and the coordinator (50 MiB) stayed flat. The nodes' heap grew by about 35 bytes for each token and copy. That is the log, which a resume from any offset needs, so memory beyond the blocks is *not* flat. It is 1% of 64 KiB blocks (computed).
- The first attempt at the whole 90 minutes, at 4ffc8b8, failed its 3 s limit with a pause of 6.45 s. We had confined it to 2 cores and then started the second attempt on them too; its five worst pauses all came after that. Every token verified.
- The second attempt, at 48ed6a1 on 4 cores: 91 minutes, 634 faults, 216,388 tokens a stream on average, longest pause 1.03 s. Late in the run a crash paused streams for up to a second, probably because those few cores then had to move and index logs of 2.6 MB.
- A series with 100,000-token contexts lost 10 sessions at its 35th fault. We had given 8 nodes `--memory 8G` each on a 32 GiB machine, and the kernel killed one for lack of memory. Returning memory slowly makes such overcommitment fail sooner.
- False failovers in 30 minutes of continuous kills on an 8-core machine: none at 71% CPU (278 kills), 33 sessions at 75% (375 kills) and 147 at 84% (290 kills). Each run had a different commit, and only the first predates the `GOMAXPROCS` that follows the load, so we cannot tell the load's effect from that change's. [false-suspicion.md](false-suspicion.md) has the cause.
