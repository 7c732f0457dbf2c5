# Billing the committed log

## Problem

369a5d5 billed the tokens that clients had received. Nodes and gateways each logged what they knew, as
`running`, `interrupted`, `undelivered`, `replayed`, `shared`, `detached` or `failed`, and `tandem usage`
merged those lines. 17 entries of this journal are bugs of that scheme, and three more had no fix: the
bill depended on a delivery that only a killed process had seen.

## The rule

A turn is billed once, by its committed `done` entry. A turn that a fault ends is free. Gateways write
nothing. The change added 585 lines outside tests and removed 950 (measured), of which the reader of the old
logs keeps 110.

It is a change of policy, in both directions. A lost turn costs the operator all its tokens, where it
used to cost at most 55 s of them. A tenant pays for a turn that ended before a fault kept it from the client,
for the summary of a compaction whose answer failed, and for a turn with a key that it did not retry in time.

## Ways to a free turn

| A tenant could | Result |
|---|---|
| Disconnect | The gateway's erase or the abandon timeout commits `done`. |
| Delete the session | The owner first commits `done`, and holds it back, so that readers still get `session_deleted`. |
| Make the engines fail late, as with a schema that the vocabulary cannot spell | The first design took each `restore_failed` for a fault. Output before it is now billed, so the session's failure also follows a committed `done`. |
| Start another API's unanswered turn by a read | Refused. That turn would run beside its request's retry. |

A turn with a key that is abandoned stays billed even if a fault removed its reader. The next owner
cannot tell that from a disconnect, and the session API can read such a turn.

## Who writes the record

The options were compared by reasoning, and the last was built.

| Option | Result |
|---|---|
| The owner, and its successor if the checkpoint says that the line may be unwritten | The old way. A machine that is lost before its log is shipped takes bills with it, and a deleted session has no successor. |
| The owner, and `done` waits for the write | A stalled log would stall streams, and the lost machine remains. |
| Each follower, when it receives the entry | That entry may never commit, and the next owner can end the turn differently. |
| Each node, when it sees the commit | One more `Append` a turn, which replaces the one that confirmed the write. |

A delete waits for that `Append` too, because a follower that finds the record absent cannot tell whether its
own copy of `done` was the committed one. With a running turn, a delete thus takes two more round trips. A node that
joins later starts at the owner's first unbilled turn, or each repair would log the whole history again.

A line has about 300 bytes, so three copies of 15 turns a second are 13 KB/s on each node (computed). A full
queue drops a follower's copy, because only an owner can refuse turns.

## What did not work

- **Dropping `Request.IsSessionRead`.** After a failover, a gateway of 369a5d5 claims its turn by a plain read, and sends
  no second confirmation. So a node must let unmarked reads claim, and the session API's read must stay marked.
- **Keeping "this session must fail" in the owner's memory.** An input that crashes an engine also makes its node
  hand over, so in the simulator most such sessions stayed idle. The next owner now derives it from the log.
- **Merging new lines by the old rules.** In a real upgrade, an old gateway retracted a turn with a key when it drained, and
  the retry on a new gateway wrote nothing to revoke that: 400 tokens were free. New lines have `committed`, which wins.
- Removing one field from the checkpoint made `TestRackLossOnSlowHosts/large_blocks` fail. The old code fails in
  the same way with that field zeroed, and with one of five other seeds (simulated), so the test had passed by chance.
