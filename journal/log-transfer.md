# Logs and the link budget

> **Replaced** by [core-redesign.md](core-redesign.md): followers request logs, without grants.

## Problem

Blocks were paced from the start, but a log was one message: it waited until the last second had room for all of it, or for 1 s at most. Four kinds of excess followed.

| Found by | Excess | Cause |
|---|---|---|
| Simulator, 12 of 200,000 seeds | Up to 112% | A turn's input was resent after a loss without waiting. A log that had waited 1 s went while another was still in the window. |
| Simulator, 0.05 Gbit/s | 102% | Streams started just after a large log had filled the second. |
| Independent check, 1/64 scale | 209% | After a crash, every log that had waited 1 s went at once, 20 ms before the window would have had room again. |
| Independent check, unpaced 1 MiB blocks | 105% | Not logs: streams that start together complete their blocks in the same step. With 200 streams on 4 nodes we measured 184%. |

## Options for large logs

| Option | Verdict |
|---|---|
| Send logs on the block connection | They would queue behind blocks, and a failover would depend on two connections. |
| Separate chunk messages for a prepare and for a turn's input | Two mechanisms, each with its own offsets and cleanup. |
| Fragments of the encoded message, one such message at a time for each peer | Chosen. The receiver has one buffer for each peer, and the handlers do not change. |

A fragment is 4% of a second's budget and at most 2 MiB, so at 10 Gbit/s only contexts above about 200,000 tokens are split. A large `Append` takes the same path, also when it is resent, and the follower's later appends wait behind it. That wait does not count toward suspicion.

A grant used to stay valid for ever, while the receiver kept the room for 50 ms. Now both count `--suspect-timeout`, and a sender that has no room returns the grant. A buddy that stays a buddy is sent only the part of the log that it may lack.

## When 3 s and a tenth of the link conflict

At 1/64 scale the budget is 1.95 MB/s, streams take more than half of it, and a rack's loss makes each survivor send about 4 MB of logs (computed). No schedule keeps both promises with our encoding. The independent check computed that this is partly our own doing: appends and acknowledgements take 110 bytes a token, 39% of that budget. With 8 bytes, a rack's loss would fit up to 8,600 output tokens a stream instead of 3,000.

| Option | Result |
|---|---|
| Wait until 2.4 s after the failure, then send | Measured on a loaded machine: gaps of 3.08 s, and still 230%. Worse in both respects. |
| Refuse sessions whose logs could not move in time | Keeps both promises, but would about halve admission in scaled-down tests (computed), for a limit that the full-size fleet is 25 times below. Not built. |
| Copy each log to a third node beforehand, so that a failover sends only its tail | Keeps both promises for one fault. But it fixes the next buddy before the failure, and replacing the used copies would lengthen repair by 14 to 39% at this scale (computed). We first rejected it, and built it later; see [standby.md](standby.md). |
| Stop the other streams meanwhile | Breaks the promise that replication stalls no token. |
| Keep the budget if the logs can pass in time, and otherwise send at once | Chosen at first, and in the code until "Copy large logs to a standby". It broke promise 6, by up to 780%. The mistakes below that mention forced logs belong to it. |

## Mistakes

- New turns first waited for the pacer's overdraft to fall below 10%. After forced logs that took 7 s, and creates timed out. They now have a bucket of their own.
- A prepare with only the log's tail looped for ever when the session had been deleted meanwhile: every candidate refused it, and the proposer never read the record again. Only the first round of attempts now uses tails.
- On a path that lost frames, a forced log started again after each loss, with no budget to slow it (2 of 100,000 seeds). Such a path is no longer forced.
- A log whose pause was already over 3 s was not forced, since the promise was lost anyway. The independent check saw a stream wait 10 s for that. Its deadline now starts again.
- A short create waited 3.16 s behind a rack's logs, first for their deadline and then for the second that they had overfilled. Short logs of new turns now have 1% of the budget to themselves.
- A log that needs more than 7.5 s of the budget could never be created, because the gateway gave up first. Large inputs now get a minute.
- Logs that waited behind a peer's fragmented log made offers too, and their unused grants emptied the receiver's bucket. Of 40 logs of 10% of the budget between two nodes, 22 had passed after 7.4 s (simulated). A log now claims the peer before its first offer, and all pass in 2.55 s.
- With a round trip above `--suspect-timeout`, echoes still advance and nobody is suspected, but every grant arrived expired and a failover never ended. Each late grant now doubles the next one's duration, up to 8 times the timeout. Using a late grant anyway would have let a sender that was frozen exceed the receiver's budget.
- A forced log waited for the peer's fragmented log, whose deadline could be later. That one is now forced too; restarting it would resend its bytes.

## Checks that changed or were repeated

- The simulator's budget check skipped the second after a forced log, in runs with padded logs and either several faults or a constrained node. Seed 162314 had failed on such a log. That accepted the exception above, and was undone with it.
- The acceptance suite gives a large input on a slow link a minute for its status, not 3 s, as the gateway now does.
- The test for first tokens that complete a block has 90 turns on 2 nodes, because the larger workloads in [block-budget.md](block-budget.md) still failed. That page records how they were made to pass.
- `TestInterfaceBudget` failed on its token gaps (23 to 65 ms added) on 8 cores of a fully busy machine, with the budget kept. It passed when repeated once, unchanged, on 26 otherwise unused cores.
