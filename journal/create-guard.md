# Fencing a delayed create

## Problem

A swap that is applied late is harmless, because the value it expects never returns. A create expects absence, which does return. A frozen etcd member can hold a create, and propose it after the session has been created through another member, used and deleted. The record is then back, and names live nodes that hold nothing.

## Options

| Option | Verdict |
|---|---|
| Keep a tombstone for each deleted session | Not built. The delay has no bound, so neither has the tombstone's lifetime. |
| Make the create conditional on the node's registration | Necessary: it lets a buddy learn that a dead proposer's create can no longer happen. It does not cover a node that stays alive. |
| Register again after each timeout | Not built. Each etcd hiccup would send membership changes to every member. |
| A counter in an unwatched key on the registration's lease, raised only after an attempt with an unknown outcome | Built first; insufficient. |
| The same counter, raised by every transaction of creates | Chosen. |

## Why the first version was insufficient

It sent all attempts with the same counter, and stored a higher one in a second transaction before it reported success. That stops attempts that arrive afterwards, at no cost in the normal case.

The simulator found the remaining order, for a create that the node repeats: the first attempt is applied but its response is lost, the session is deleted, and the retry creates the record again. The client's own resend had the same fault. It cannot be repaired afterwards, since "absent" does not say whether the first attempt was applied.

Now a transaction with counter *n* requires a stored value below *n* and stores *n*. etcd evaluates all conditions of nested transactions before any write, so the creates in one batch do not reject each other. Each transaction takes effect at most once and never after a later one, and the second round trip is gone. The price is one more put for each batch, and one transaction of creates in flight for each node: 62 creates a round trip, against an average need of one a second (computed).

`TestDelayedCreateCannotRestoreDeletedRecord` holds back the first attempt, the second, or all attempts of a call, and replays them after the delete. Holding the second matters: when the first attempt wins, the hedge is the one still in flight.

## The same delay before the node

The guard covers a create that is delayed between node and etcd. One that waits in a frozen node's socket is new to etcd when it arrives. Meanwhile the gateway has tried another node, or a duplicate request has created the session, and the client has used and deleted it.

We first treated the symptoms: a node refused creates older than 2 s, and deleted a session again when the gateway declined its reply. The independent check still found a deleted session that came back and stayed, because the client's next GET counted as a use and cancelled the cleanup. The simulator had missed this, since it did not regard the revival as an error. With the check "no create is written after its client's reply", 3 of 3,000 seeds failed.

| Option | Verdict |
|---|---|
| The node asks the gateway again just before it writes | The freeze can fall after the answer. |
| The gateway waits for the first node | A frozen node would hold the request past 3 s. |
| The gateway writes the record itself | Sound, but adds a round trip to every create, and a second kind of proposer. |
| A revoked key for each create | Grows for the gateway's lifetime. |
| A numbered permit, checked against the gateway's guard counter | Chosen. It costs one comparison in the create's transaction, and a write only after a fault. |

One counter serves all of a gateway's creates, so a revocation also rejects its earlier creates on healthy nodes, which are repeated. Revoking whenever a client disconnects would therefore let one client starve long prompts. The gateway revokes only when a node is suspected or frames are lost, and keeps track of the permits of closed calls until then. For the same reason, a create that is under way now waits for its own node's answer even when a duplicate has succeeded.

The age limit is gone. The decline stays, but only to free a session whose client left before the reply.

The fault suite then caught the decline deleting a session whose call was still alive: the gateway had given up on a paused node, and declined its late reply while it was looking for that very session. It now declines only for a call that has ended.
