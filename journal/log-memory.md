# A failover needs only the log's memory

## Problem

A failover's candidate had to fit the session's blocks, 410 MB beside a log of 1 MB, or the session ended with `protection_lost`. Admission therefore tried to prove from its peers' reports that every survivor would have that space. It had grown to six rules, one for each bug, and a failover that still found no space displaced other turns or gave up its own memory. Three cases remained: a narrow `--scatter-width` after drains, two crashes in a full cluster, and displacements onto the owner's rack. No rule can close them all, because a node sees only a sample of the others.

## Decision

Logs and blocks share `--memory`, but a log evicts blocks, and never the reverse.

- A candidate accepts a failover if all logs that it must keep fit. A third log must also leave the owned turns their blocks, and 5% of the memory.
- A node that then exceeds its memory suspends turns, as it already did for turns that outgrow it. It now starts with those that it only backs, and among them with the incomplete copies.
- A suspended buddy reports all its absent blocks as left to repair. Its owner, even one of 369a5d5, sees an ordinary slow repair, so tokens continue and the session reports `repairing`.
- A suspended turn's memory counts as promised. The node admits nothing ahead of it, and owners move other blocks away from it. That existing move does what displacement did, without giving up a complete copy.
- Only a refusal that names `log_memory` counts towards `protection_lost`. A node of 369a5d5 names no resource and may lack only the space for blocks, so the session waits instead.

Four of admission's rules, the displacements, the yielding and the separate limit for second buddies are deleted.

## Results

| Case | Before | After |
|---|---|---|
| Two crashes, 2 s apart, in five full nodes (simulated) | 14 of 67 streams ended, and others paused for 5 s | None of 70 ended or paused for over 3 s; 20 were `repairing` until nodes were added |
| 24 full nodes with `--scatter-width 1` lose a rack after six restarts (simulated) | Streams stopped | None stopped |

The first row's workloads differ slightly: the turns now have longer prompts, because with the earlier ones no block had to wait.

## Failed attempts

- **Deleting the reservation for shared blocks too.** Six full nodes then admitted 131 sessions in groups with one prompt, instead of 54, and no rack's loss ended any (measured). But repairs separate the groups, so after the second loss the cluster did not regain full protection on two racks, although all nodes were back. That rule needs no peer's report, and stays.
- **Refusing a next turn for its standby's lack of memory.** The move that dropped the standby was followed by one that added it again. The turn now waits for the first move, and the next search excludes that node.

## Rejected

- **A fixed pool for logs.** Their share of a node ranges from 0.2% with long running turns to half with idle sessions, so any fixed size is wrong for one of them.
- **A new flag in `Ack`** for a buddy without memory. An owner of 369a5d5 would ignore it, and stop the stream at the lag bound.

## Cost

A turn that has reserved all its tokens can lose its buddy's copy to another node's owned turn, and then pauses for a prefill if its owner fails too. Large turns and uneven clusters are no longer guaranteed a second copy after one failure. Both show as `repairing`, and raise `TandemBlocksAwaitMemory`.
