# Standbys for large logs

> **Replaced** by [core-redesign.md](core-redesign.md): every session has a standby, which also gets blocks. [simulator.md](simulator.md) has the current checks.

## Problem

A failover sends the log before the stream resumes. Logs do not shrink with `--block-size`, so at 1/64 scale a rack's loss made a survivor send up to 6.4 MB through a budget that had 0.3 MB a second to spare. We had let the 3 s win and sent such logs regardless of the budget. The independent check measured 780% of it, and counted that as a violation of promise 6, which has no exception.

## Options

| Option | Verdict |
|---|---|
| Leaner framing | Built too ([framing.md](framing.md)). It moves the limit, and does not remove it. |
| Refuse sessions whose logs could not move in time | About halves admission at that scale (computed). |
| Slow all streams while logs wait | Gains at most the streams' share, and stalls tokens. |
| Each member keeps its own standby | The next buddy would always be the survivor's partner, but it doubles the copies. |
| The owner keeps one standby on a third rack | Chosen. With two racks it takes two. |

Only *saved* bytes go to a standby. They are a prefix of the log in every later epoch, so the copy needs no epoch, checksum or place in the record, and no safety rule changes: a standby is a cache, and a candidate without the prefix refuses the tail. Copies have a lease of 30 s, because we found no set of release messages that covers the death of both members.

Forced logs are gone. A second failure before the standby is replaced now waits for the budget, as a rebuild waits for prefill; promise 3 does not cover it, and promise 6 does.

## The tail size

It is static, from the flags and the number of racks. A size that follows the load would need fewer standbys on an idle cluster, but a burst of arrivals would then turn healthy sessions to `repairing`. Whether a late standby counts as `repairing` does depend on the load: a node with a few logs of 5 KB reported it for some milliseconds after each planned restart of a three-node cluster, although they would all have passed at once.

## Results

`go test -C test/acceptance -long -run 'PeakLoad/scaled_by_64$'`: seven faults, 2,400 streams. Measured, one run each, on 15 cores (the first row on 22). Each fault waits for the last repair, so a slow repair also makes the later contexts longer.

| Version | Busiest second | Longest gap | Repair after the rack's crash (logs moved) |
|---|---|---|---|
| Forced logs | 780% | 2.58 s | 89 s (2.2 MB) |
| Standbys, tail size 6.5 KB, old framing | 84% | 0.47 s | Not reached: a freeze of 230 ms took over 120 s to repair |
| Lean framing, the first two fixes below, 7.7 KB | 84% | 4.58 s | 53 s (1.6 MB) |
| 2.2 KB | 84% | 2.05 s | 105 s (2.4 MB) |

## Mistakes

- **All new standbys went to one node.** Owners evened out their standbys, so a restarted node was chosen for all 450 logs of a failure, and a shared limit of eight queued copies then held up everything else. A copy in progress now weighs ten times as much, and the limit is one for each peer.
- **A false suspicion cost three copies of each log.** A member that leaves the record now keeps the saved log, and is the next owner's standby from the start.
- **The tail size had no margin.** The last fault came while the rack of the previous one was still empty, so 12 nodes ran 200 streams each. The room is a small difference of two large numbers at that scale, so we put 15% on the streams, which changes little at full size.
- **New tokens had the lowest priority on their way to a standby.** Repair and rebalancing starved them, and up to 170 sessions of a node were `repairing` when 64 had been hit. They now rank with new turns. In a run with one rack's crash at 2,800 tokens, full protection then came after 31 s and stayed; before, sessions still lost it after 48 s.
- **An owner that was cut off released its standbys**, because it suspected them, and told the buddy so over the direction that worked. A suspected standby now stays on the list until another has the log.
- **With two buddies, a successor sent the other buddy the whole input again.** It knew only the delivered offset. The owner now announces the saved length.
- **Sender and receiver never had room at the same time.** While one made room for a tail, the other filled its own with repair blocks, and then they changed places. Single nodes needed 3 to 5 s for 90 KB of tails. Each now suspends its other traffic while such a log is pending, and for 50 ms after. With input on all links, the longest pause of three seeds fell from 1.55 to 0.76 s (simulated).
- **The buddy dialed the standby only at the failure.** On 16 nodes all are partners, so we did not see it. With 400 nodes a rack's loss opened about 4,000 TLS connections at once, healthy standbys were suspected, and whole logs went elsewhere: pauses of 2.4 and 2.9 s ([fleet.md](fleet.md)). The buddy of a running turn now stays connected. With 200 nodes, an easier case, the slowest preparation then took 0.67 and 1.08 s instead of 1.81 and 2.48 s, and the pauses 2.05 and 1.42 s. The price is connections: without a fault, a node's peers rose from 35 to 127 of 199 once the logs had standbys.
- **A standby is a worse buddy than a free choice.** With twelve contexts of 100,000 tokens on four nodes, failovers never selected the restarted node, one node came to hold all twelve, and its repair took 43 s instead of 19. A survivor now chooses freely until it has sent a sixteenth of a second's room in whole logs.
- **With two buddies, a paused node was not taken back.** The failover had left one buddy, and the move that adds the second had already picked another node. The long fault suite found it; that move now gives way to a node that returns.
- We tried to tune at this scale in the fleet simulator. Its ramp starts all sessions at once, so creates timed out and the results meant nothing; we used real processes instead.
- A move's search picked the replaced buddy as the next standby, and another rule released it as a member, at every acknowledgement. One seed of the simulator never ended.
- Logs filled the second to 91% without the room that blocks leave for bursts of live blocks (102%, simulated).

## Costs and limits

- Repair at 1/64 scale moves about a third more bytes (computed from the run above: 6.9 MB of blocks and 2.3 MB of logs for each survivor).
- After the owner's loss in a large fleet, the standby is usually not the successor's partner, so rebalancing copies that session once more.
- A standby reserves no memory for the blocks. If it has none at the failure, another node gets the whole log.

## Checks that changed

- The simulator's budget check has no exemption any more, and more of its runs have padded logs. It also checks that a standby gets only saved bytes.
- Its check that drains never lead to repair now permits a missing *standby*, in clusters where a drain leaves no node that could be one. The restarted node then becomes one, and until it has the log a failure really would pause longer.
- Two tests of forced logs are replaced by `TestLargeLogsKeepPauseAndBudget`, which checks both promises. `TestShortCreateDuringFailover` crashes the owner earlier, before a standby has the log, or there would be no long failover to wait behind. The new test's logs take 2.8 s of the budget, not the 3 s that we first wrote: with two buddies the create then exceeded its 7.5 s. Without a standby they would still pause a stream for 3.2 s (computed), and a mutant shows that.
- `TestInterfaceBudget` on a shaped link failed once on the final code: the budget held (9.86% of the link), but repair added 24 ms to the p99.9 gap, against 15. A build may have run on the machine at the time. In two further runs, alternating with the code from before standbys, repair added -3.0 and 2.2 ms, against 0.5 and 1.1. The test is unchanged.
