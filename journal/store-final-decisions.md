# The evidence for each final decision

A read once wrote a `lost` marker beside a healthy turn ([the bug](bug-read-ends-restored-turn.md)). This is the list of all places that end a turn or a session for good, made by searching for the writers of markers, tombstones and failed records. An error, a timeout and a retry are evidence nowhere.

## Gateways, in the store

All of these pass through `changeSession` in `gateway/storerouter`, except for documents. After it has read the chain, it requires that the directory shows no live record of the session, by a linearizable read in each home, or in every cell while a home needs a repair. The write is a put-if-absent at the next number, so it fails if an owner has written since.

| Write | Further evidence |
|---|---|
| `lost` marker, for any request | The last object says that a turn runs. |
| `lost` marker, for a stream's error | The same, and the stream's session has a failed record, or its cell has left the list. |
| Tombstone or erasure, for a delete | The client's request, bound to the UID that the chain had when it arrived. A damaged last object has no UID, and any delete of its ID applies. |
| Tombstone, for an expiry | The last object was read, and its expiry has passed. |
| Tombstone of a document | A delete, or an expiry as above. Documents have no record. |
| Removal of a failed record | The record is read again, and is swapped only at that version. |
| The sweep's removal of objects | A later snapshot or tombstone that is a day old, in a fresh listing |

A read still writes the `lost` marker. Answering `session_lost` without it was rejected: a former owner could then store the turn's end after a client had got the final error.

## Nodes

| Decision | Evidence |
|---|---|
| Tombstone | A committed log entry, for a client's delete, an expiry, or a create of which no client was told |
| Eviction | A committed log entry, and a chain that was read back whole or ends with a snapshot |
| `session_lost` after a conflict | The store has returned other bytes for the owner's next number. |
| `protection_lost` | Rule 13: the other members have ended, and no second node takes the log. |
| `restore_failed` | A committed `done` entry that says so |

## Gateways and coordinators, in the directory

| Decision | Evidence |
|---|---|
| A failed record | Rule 13: each member has ended or has answered that it lacks the session. etcd checks the registrations with the swap. |
| All records read as failed | A restore, or etcd lacks a write that a member has seen (rule 10). |
| `session_lost` for a removed cell | The operator's `--force` or `--lost` |
