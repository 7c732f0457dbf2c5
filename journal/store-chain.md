# One chain of objects for each stored session

## Problem

A stored response was confirmed as saved, but lived only in the memory of three nodes. A restart of the cluster, or of one model's nodes, lost it, and it expired after an hour. It now has to outlive all nodes and etcd in an object store, without delaying a flowing token, and without a delete that a late write could undo.

The hard cases all have two writers: a write that timed out and arrives later, a successor that repeats its predecessor's write, and an owner that still runs after etcd has lost its record.

## Decision

Each session ID has one chain of numbered objects, and every writer extends it with put-if-absent. [The code](../internal/README.md#rules-of-the-store) has the rules. The options below were compared on paper unless they have a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| What names a chain | The tenant and the session ID. The chain is then also the claim of a client's ID or idempotency key, and a later session with that ID continues after the tombstone. | The UID, as in the starting design. It needs a second object from name to UID, one more round trip for each read, and a rule for when the two disagree. |
| How text leaves | Earlier objects are overwritten with empty ones, and a sweep deletes those a day later. | Deleting them at once. That frees their numbers, so a late write restores deleted text, and a former owner's write succeeds in the gap and sends `done`. With that change, the simulator finds restored text within 1,000 seeds. Checking each write with a listing would add a round trip to `done`. |
| How a successor knows what is stored | Objects are a function of the log, and each `Append` carries their count. | Listing the chain at each failover, which would put the store on the path of a paused stream. A log entry for each confirmation would invalidate turns that are being tokenized. |
| How eviction and deletion survive a failover | They are log entries, so a successor finishes them. | A decision of the owner alone. A former owner could then write a tombstone that nobody had committed. |
| The UID of a restored session | New in its high half. No rule about epochs changes. | The same UID with higher epochs: nodes keep a session for 10 s after its end, and former owners may still run. A second UID in the record: every place that builds a record would have to copy it. |
| A create with a client's ID | The node writes object 1 and lists the chain at the same time, and gives up if the name is taken. | A lookup in the gateway first, which would put two round trips before the first token. |
| Block checksums | Not stored, so the format does not depend on the cache's layout. | Storing them would let an exact engine verify a restored context, and would make the session fail if it did not match. |

An erased turn keeps its event IDs, as empty tokens, because later IDs name positions. What a later turn has inherited from it moves into that turn's entry: a response's input includes the conversation before it.

## Mistakes

- **A slow first write could have emptied a live chain.** The listing beside object 1 took any later object for another session's, and purged object 1 as a stray. For a former owner, object 2 is its successor's. Found by reading; the purge now needs a later snapshot.
- **A writer that died between tombstone and purge left the text** until the sweep, although a repeated delete succeeded: 11 of the first 400 seeds. Every load now completes the purge.
- **A delete could bind to the wrong session.** During an outage, the status of a create that was about to lose its claim carried that create's record. The gateway deleted it, and confirmed the delete of the stored session with that name: 2 of 4,000 seeds.
- **A restored context counted as a rebuild.** Its tokens had produced output, so a follower left their blocks to repair, and a drain in that moment recomputed them: 2 of 4,000 seeds. It is now protected like new input.
- **With a short `--resident-timeout`, a restored session left again before its turn arrived.** It now stays for at least 5 s.
- **A stream could take an eviction for a deletion,** and end with `session_deleted`, if its gateway had been paused or still heard a former owner: 2 of 4,000 seeds. An absent record now gives such a stream a retryable error, and it resumes from the store.
- **The store first started once all members had it, and a node without it behaved as before.** A model-run check on real processes restarted one node without `--store`, and lost the turns that this node had confirmed. The gateways' store now decides, and such a node refuses stored sessions.
- **Early eviction first began at half of the memory,** which is above the share at which new sessions are refused, so it never ran.

## Cost

These are medians of 25 turns of four tokens, in three runs, on three nodes, a gateway and a coordinator that share three cores. The store was a directory, with 30 ms added to each request. The fake engine prefills 10,000 tokens a second.

| Input | First token, later than without a store by | `done`, later by |
|---|---|---|
| 4 tokens | 32 to 34 ms | 28 to 40 ms |
| 500 tokens | Under 1 ms | 32 to 37 ms |

The write of a turn's start overlaps its prefill and its first tokens. If those are faster, or if a short prefill precedes a turn with stop strings or recurrent state, `done` waits for up to two requests.

A session of 100,000 tokens and 200 turns, three times each:

| It has left its nodes by | Reading a turn | Until its next turn is accepted |
|---|---|---|
| SIGKILL of all members | 139 to 160 ms | 292 to 296 ms |
| Eviction | 80 to 140 ms | 215 to 284 ms |

At first a turn generated only once its start was stored and its gateway had claimed it. After an input of 4 tokens, `done` then came 65 to 70 ms late, against a goal of 50. The turn now runs ahead of its claim, which gives 28 to 40 ms. It stops before its last token, because a committed `done` bills a turn whose client may yet get 503. Its tokens also wait until the claim is committed: without that, the simulator found a successor that erased a turn as unclaimed whose client had tokens. Turns with stop strings or snapshots do not run ahead, because their last token cannot be told in advance, or its snapshot would be lost.

A node usually runs on one Go processor, which a blocking `fsync` keeps for up to 10 ms. With the directory store, chat noticed that. Measured on three nodes, a gateway and a coordinator that share three cores, with 12 chat streams at 40 tokens a second beside about 250 stored turns a second, in three runs of 8 s each:

| | Gap between chat tokens, 99th percentile | Longest |
|---|---|---|
| No store | 28 to 33 ms | 50 to 51 ms |
| Directory | 40 to 43 ms | 77 to 87 ms |
| Directory, with 16 further processors during writes (chosen) | 36 to 43 ms | 52 to 64 ms |

A turn costs two writes. At 30,000 stored turns a second and $0.005 for 1,000 writes, that is $0.30 a second, or $0.00001 a turn (computed, with an assumed price). Writes are not batched across sessions, because a shared object could neither fence one session nor lose one session's text.
