# Log-first repair, and who drives the block transfer

> **Partly replaced** by [log-transfer.md](log-transfer.md) and [core-redesign.md](core-redesign.md): no log bypasses the budget, and no block is pushed.

## Problem

After a node dies, 300 sessions have one copy. No token may leave until a new buddy has it, and one 100,000-token context takes 4.1 s to copy in the spare budget at 10 Gbit/s (computed). [protection.md](protection.md) compares the three ways to deal with that; this entry is about how the blocks move once the log has gone first.

## Push or pull

The [starting design](README.md) has a pacer for each direction but does not say how a node limits what it *receives*.

| Option | Problem |
|---|---|
| Senders push; the receiver reads its sockets slowly | Socket buffers take megabytes from each of 64 senders first, and a live block waits behind them |
| Senders push on credits | Needs credits, plus a negotiation of what a returning node has, plus negative acknowledgements, plus resumption after a reset |
| The receiver requests ranges | Chosen |

The log lists every block's checksum, so the receiver knows exactly what it lacks. One loop (request what is missing, within the budget) covers a new buddy, a returning node, a forked tail, a corrupted block and a broken connection. It costs one more round trip before a turn's first token. Only the block that a generated token completes is pushed.

Requests are numbered block by block and served in order. A timeout for each request was the first idea, but a sender with 64 requesters may rightly take seconds, and every early retry would waste budget. With numbers, "everything up to N has been answered" is exact, and no block is requested twice unless it was lost.

## Logs and the budget

Logs count against the budget. A paused stream's log may use whatever the trailing second has left, and goes regardless after a second: where the two promises conflict, which takes a link scaled far below its logs, the pause wins. Idle sessions' logs are paced and start 150 ms later.

## Drain

The obvious plan is for the draining owner to copy each session to a new node. That sends 61 GB through one budget: 10 minutes (computed). Letting the new node fetch from the buddy is parallel, but leaves pairs that are not partners, so after a rolling restart a node's connection count would grow with the fleet.

Instead the owner exchanges roles with its buddy, which copies nothing, and each new owner replaces the draining node with one of its own partners. It costs two swaps for each owned session, and needs no third party in the protocol.
