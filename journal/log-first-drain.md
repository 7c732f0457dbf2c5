# A drain secures the logs first

## Problem

Spot machines get SIGTERM, and SIGKILL some seconds later. When four of eight nodes got 15 s, 11 to 13 of 64 streams ended with `session_lost` (measured, with 0.1 Gbit/s links and 30,000 tokens). A drain replaced a member only once its successor had the blocks, so a session whose nodes all drained had no other log when they were killed.

Three voters alone do not fix that. With 5,000 idle sessions a node, 5,010 of 40,000 had all three logs on the drained half, and 4,945 still had after 15 s (simulated, with an etcd that serves 1,333 requests a second). The drain spent those requests on sessions that were in no danger, and its pacer slowed down because etcd was busy.

## Decision

The owner counts the voters that are not shutting down. While they are fewer than two, it waits for no block.

- A draining standby is replaced first, which gives up no buddy's blocks. Only if owner and buddy both drain is the buddy replaced by a node that has just the log.
- Those copies need only the log's memory, and go before all older blocks on the link.
- Sessions without any lasting log go first, and only the limit on concurrent jobs paces them. Running turns do not queue at all.
- A copied log does not queue again for its swap, or no swap would precede the last copy. The swap skips its read of the record.
- A node that copies a running turn from a draining owner puts its other repairs' blocks last. That owner would have handed over if a buddy had them.

No step uses the deadline, which a node is not told. `--drain-timeout` remains for drains that nobody ends.

## Results

| Case | Before | After |
|---|---|---|
| The 64 streams above (measured) | 11 to 13 lost | None lost |
| 40,000 idle sessions (simulated) | 4,945 lost | None lost; the last had a lasting log after 6 s, and 75% had two after 15 s |
| 40,000 idle sessions and 16 streams, real processes on four cores (measured) | Not run | None lost; the longest gap was 0.2 s |

The order of the blocks was simulated by itself, with 48 turns on links that could not copy them all:

| Notice | 4 s | 8 s | 12 s | 15 s |
|---|---|---|---|---|
| Turns that prefill again, in arrival order | 12 | 12 | 5 | 5 |
| With the draining owners' turns first | 9 | 2 | 0 | 0 |

The other turns pay for it: after 15 s, 30 were still `repairing` instead of 20.

## Rejected

- **Forcing every move at once.** An ordinary drain would then give up complete copies that it has the time to replace.
- **A flag with the notice.** Providers do not always keep it, and the order that is best for 15 s is also right for an hour.

## A full cluster's drain

Every replacement could refuse a draining buddy's blocks, while the only free memory was on the session's owner. Once all have refused, one now takes the copy regardless and [waits for the memory](log-memory.md), which makes other turns move to that owner. The drains of `TestFullClusterDrainsAfterReturn` timed out in two of eight seeds before, and in none now.

## A repair behind a full link

These changes shifted a run of `TestDenseLogsKeepPauseAndBudget`, whose faults then left one of four nodes with 78 of 88 streams. That was exactly its link's limit, so it moved none, and 19 sessions were still `repairing` after 200 s. A node that is limited by its link, is over half full and has a repair in progress now hands complete sessions over to emptier buddies.
