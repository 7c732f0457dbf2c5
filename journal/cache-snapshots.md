# Windows and recurrent state in the node

## Problem

A node knew one prefix of equal, immutable blocks. Current models also have sliding windows and up to 450 MB of
recurrent state, which are overwritten, in groups whose objects have 4 to 1,152 tokens and different sizes. "All blocks
but the last few" then describes no copy from which an engine can continue.

## Design

These options were weighed on paper. Only the chosen ones were built.

**Storage.**

| Option | Outcome |
|---|---|
| A list and an allocator for each group | Every count in acknowledgements, admission and the link budget becomes a vector. Pinned memory would be divided among sizes in advance, and a 450 MB object would still have to be split for the link. |
| One block size. The full groups are packed into the context's blocks, and all else at a restore point is a *snapshot* of further blocks. | Chosen. The store, the transport, the link budget and the disk cache did not change. An object smaller than a block wastes the rest of it, only within snapshots. |

A snapshot is a `blockindex.List` whose keys derive from the context's block before it. Sharing between sessions, tenant
separation, claims of ranges and the disk's slots therefore come from the code of ordinary blocks. Overlapping windows
share handles, so they are stored and copied once, but admission counts them for each snapshot.

The price: a model needs one group that retains everything. A model with only windows must declare one of them so.

**Which snapshot a follower copies.**

| Option | Outcome |
|---|---|
| Each one | A slow follower never catches up. |
| The owner offers one until every buddy has it | A repair holds back the other buddy, and so the tokens. If it does not, it starts again at each new offer. |
| The follower finishes one and then takes the latest; the owner keeps it meanwhile, in free memory | Chosen. Under memory pressure the copy starts again, and the lag stops the stream until it is complete. |

**Memory.** An owner can have five snapshots: the one being saved, the latest, one that a follower is copying, the
input's and a shared prefix's. Reserving all would take 2.25 GB beside a context of 3.8 GB (computed for 200,000 tokens
of 19 KB). Only the first two decide whether a turn can continue, so only they are reserved, 0.9 GB.

**Engines that skip restore points.** Counting the lag strictly from the buddy's snapshot deadlocks if the engine's next
one lies beyond the lag. So a buddy that has the owner's latest never stops the stream. That alone lets a first token
out before the prefill's snapshot exists, so the first token waits for that one, until the engine has been silent for
500 ms after the prompt's last block. The first guess of 2 s caused pauses of over 3 s (simulated).

**Shared prefixes.** The first session with a system prompt does not know where that ends. The second sees where its
blocks branch off, prefills everything again and saves a snapshot there. A node that copies a prefix first asks for the
donor's snapshots, because blocks without one are useless. For 24 conversations with a system prompt of 20,000 tokens on
8 nodes, the engines computed 162,640 tokens without that copy, and fewer than 20,000 with it (simulated).

## What the tests found

| Finding | Found by | Fix |
|---|---|---|
| An owner without a snapshot handed over to a buddy without one, which handed back, 700 times in 15 s. Each had "all that the owner has". | Simulator | A complete copy needs a recent snapshot, also if the owner has lost its own. |
| After a drain, the next turn prefilled the whole context, because its template had removed the answer and no node had the input's snapshot. | Simulator | A learner copies that one first, and a buddy once the turn has ended. |
| On a full link, streams ran for a spacing and then stopped for a whole copy: 8 of 6,000 seeds had a pause of over 3 s. | Simulator | Half of the remaining lag is granted with the copy's progress, and no stream starts with over half of its lag used. Copying the snapshot before the blocks after it did not suffice. |
| An engine that declared itself exact and was not changed streams unnoticed. It recomputed only windows and state, which have no checksum in the log. | Fault suite | The engine is given one block less than the node has, and that block is verified before any snapshot or token. |

## Measured

Two streams of 30,000 tokens with 450 MB of state, on four nodes that shared four cores with the load generator, paused for
199 ms after a kill, 432 ms after SIGSTOP and 178 ms in a drain (one fault each, fake engine). The wire carried 1.001 times
the blocks' bytes.

```sh
tandem bench --workload hybrid --streams 2 --prompt-tokens 30000 --nodes 4 --memory 5GiB --fault kill,pause,drain --faults 3
```

## Left open

- Each turn's input gets a snapshot, which is copied. An agent whose turns are shorter than the spacing thus causes more
  copies than the restore limit needs, at most one for each restore interval.
- Only the last turn's input keeps a snapshot. An edit of that input, or of an earlier one, prefills again from the shared
  prefix or from the start. One more snapshot for each idle session would cover the first case, at 12% more memory in the example above.
- A snapshot has no checksum in the log. Its blocks are checked in transit and on the disk, against the engine's output.
