# A proposer that loses the directory

> **Replaced** by [core-redesign.md](core-redesign.md): a planned move no longer seals the session.

## Problem

The independent check cut one node off from etcd, and a create waited 5.4 s, until the cut ended. The node's write had been applied, but the response was lost. Its buddy read the record and knew the outcome, but told nobody.

The same order stops a healthy stream. A node that is cut off just after it sent the swap of a planned move must stay sealed (rule 4), and it answers pings, so nobody takes over. That is one fault and a pause without a bound. The simulator had missed it: it never lost the response of a request that had started before a cut.

## Options

| Option | Verdict |
|---|---|
| The buddy takes over when a proposal stays unresolved | It cannot tell a cut from a slow log transfer or an etcd election, so it would replace healthy owners during an outage. |
| A member that learns of a record by its own request announces it | Built. It covers a write that was applied. |
| The proposer asks the other members to send its swap | Built. It covers a write that never arrived, and is the same compare-and-swap, so it is as safe as a late delivery. |

Only planned moves and deletions for which a client waits are delegated. A failover by a node that is also cut off is a second fault, and delegating failovers would double etcd's load after a rack's loss.

`TestProposerLosesDirectory` moves the cut through the first 200 ms of a handover and of a deletion. Without delegation, 3 of its 80 runs pause for over 3 s (simulated).
