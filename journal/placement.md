# Placement and admission

> **Partly replaced** by [core-redesign.md](core-redesign.md): partners are the nearest nodes on a ring, and a turn reserves only its next 8,192 tokens.

## Problem

A lost node's 150 streams and 300 copies must land where they overload nobody, without a scheduler, and without a node's work growing with the fleet.

## Choosing partners

The Copysets paper (Cidon et al., USENIX ATC 2013; we read its abstract and introduction) bounds the scatter to make any loss rare, accepting larger losses. We bound it for another reason, frames and connections. A lost session costs its own client a restart, and there is no fixed cost for each incident, so we prefer wide scatter and its shorter repair. [scatter-width.md](scatter-width.md) has the numbers.

| Option (on paper) | Verdict |
|---|---|
| The next nodes on a ring | The survivors' partners overlap, so their repair copies collide on the same receivers |
| Pseudo-random offsets on a ring | Every join shifts all positions, and most partners change |
| Rendezvous hashing | Chosen. One change alters one partner; the number of nodes that pick a given one varies by about 12% |

The ranking is now applied within each rack; [rebalancing.md](rebalancing.md) says why.

Each pair ranks high in one direction only, so in a large fleet a node's owners and buddies are disjoint, and twice as many survivors share its repair.

We depart from the [starting design](README.md) in treating the width as an upper bound. A partner in use costs two frames a step, whatever it holds, so a node uses 8 until it owns more than 8 seconds' worth of budget.

## Admission

A turn reserves its largest size on both nodes. The buddy is asked, at the price of one round trip; deciding on its last reported load would let many owners take the same slot. Failovers are refused only for memory: a slower stream is better than a lost one.

## What went wrong

All measured on 16 nodes in 8 racks unless stated.

| Finding | Change | Result |
|---|---|---|
| At `--link-gbps 0.06` with 4 KiB blocks, admission counted tokens but not frames. It admitted 443 streams; first tokens took up to 92 s. | Subtract two frames for each partner and step | 375 streams, 8.8 s |
| Refusals there had a p99 of 480 ms, because each first sent its log to buddies that were full | Skip a node that has just reported being full | 8 to 33 ms |
| After a second rack loss there, one stream paused 9.1 s. We inferred that other owners took its congested buddy's budget every time. | A stream yields for 500 ms at most | 0.26 to 1.04 s in three runs |
| With 24 large sessions on 8 nodes, restarted nodes got nothing, and the busiest went from 4 to 9 | Compare with the owner's load, not only the mean | Not measured alone |
| After a restart, every survivor chose the one node with free slots, and repair took 8 to 12 s instead of 1 to 2 | In a repair, a lack of slots is a small cost, and a choice counts as if others had made it too | Not measured alone; repairs of 8 to 13 s still followed repeated rack faults |
| On 4 nodes whose streams used 60% of the budget, a drain had not finished after 2 minutes: learners get new blocks too, and together left nothing for the old ones | Learners take a quarter of the spare streams at most | See [independent-check.md](independent-check.md) |
| In a rolling restart at `--link-gbps 0.3125`, the worst gap was 223 ms: the log waited for the budget after the seal | First attempt: wait before sealing | 82 ms, but 10.07% of the link, and first tokens' p99 rose from 0.5 to 1.5 s |
| | Second attempt: send no log, since the follower has it | 76 ms, 8.98%, 0.38 s |

## Standbys repelled buddies

`TestRackLossOnFullLink` admitted 93 streams in one seed, against its limit of 95. We blamed the refusal before work, but 16 seeds gave the same spread at 6a90e0b (95 to 99, mean 97.4) as afterwards (93 to 99, mean 97.5). One node had stayed at 5 buddy roles while the others reached 13. It had the most standbys, and their missing blocks counted as its backlog, although they are sent last and delay no buddy. Without them, the seeds admit 97 to 100 (mean 98.8, simulated).
