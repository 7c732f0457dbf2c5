# Serving stored sessions without a node

## Problem

[The chain](store-chain.md) keeps a session in an object store. The gateway took an absent record for 404, and only an owner could read a log, delete a turn or notice an expiry. With 30 days of retention, nearly all sessions have no owner, and no member may keep anything for each of them.

## Decisions

The options were compared on paper unless they have a measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Who is asked first | The cell, and the store only if no cell has a live record. A resident session and chat then never wait for the store. | The store first, or both at once: a listing for every request, and its outage would reach chat with an idempotency key. |
| A branch from an earlier `done` | The gateway stores a copy of the log under a new ID, and the ordinary restore continues it. Nodes needed no change. | A create that carries tokens and engine state: new wire fields, and a second path on which a vocabulary must be checked. |
| Freeing a failed record before a restore | A swap in the directory. | A delete request with the record's UID. All residencies of a session match that, so it could delete the session that another gateway had just restored. |
| Finding expired sessions | One gateway lists the store, and reads only the sessions that are new or whose last object is old enough. The few that expire much earlier than that suggests are in the sweep's summary. | An index by expiry time: a third write for each turn. A lifecycle rule: it would remove a chain's first objects while its last is new. Reading every header: a header is part of an object of up to megabytes. |
| The quota of stored bytes | The sweep's count plus the gateway's own estimates, and a new count before any refusal. | Estimates alone: a resent history is stored only once, so they are far too high. A counter in etcd: a write for each turn, and it would not survive etcd. |
| A conversation | A chain of snapshots without a log, so fencing, deletion, expiry and the quota are those of sessions. A response joins it as pending, and the next request adds its items. | Adding them at the response's end: a background response has no gateway then. One object for each item: a listing and hundreds of reads for each response. The price is that each change writes the whole conversation. |
| Usage records | Each node uploads its lines every 10 s. Three nodes have each record. | Confirming a bill only once it is stored, which would make chat wait for the store. |

## The backends

`gocloud.dev/blob` 0.51.0 needed three corrections, all found by reading its source:

- Its `fileblob` never calls `fsync`, and its put-if-absent is atomic only in one process. The directory has its own code, on `link(2)`. A create of 8 KB takes 1.9 ms on a virtual disk (measured). A conflict also syncs the directory, because its caller takes equal bytes for success, and their writer may have died before its own sync.
- Its `NotFound` includes a missing bucket, a 403 of GCS, and for Azure a failed DNS lookup. An outage would have read as "this response does not exist".
- Its `FailedPrecondition` includes S3's 409, which only says that another write is in progress.

The three SDKs take the binary from 50 to 105 MB, and a process's resident memory at its start from 30 to 50 MB, mostly shared pages (measured). Much of it is gRPC's xDS, which Google's client links unless a build tag removes it. Only the commands import them, so the tests of nodes, gateways and the simulator compile none of it.

On SeaweedFS 4.18, the loser of two racing creates gets its answer after 2 s. The check at a member's start therefore runs its eight races at once.

## Mistakes

- **A delete first asked for the session's status,** to learn its UID. Without etcd, that took a second and the delete two more, which passed the limit of 3 s for a refusal. The UID now comes from the store.
- **A lost turn kept deleted text.** Its input includes the responses before it, and its client may never have learnt its ID. Deleting any response of a lost session now erases that turn too.
- **Each `item_reference` loaded its session again:** 800 reads for 20 references to a session of 20 turns, and now 40 (counted).
- **An idle session whose nodes had crashed raised the alert for failed sessions,** although it had lost nothing.
- **`tandem sessions delete --all-sessions` took its list from etcd,** so it would have missed nearly all of a tenant's sessions.
- **The mark of an unstored session's ID kept requests from the store.** One random ID in 33 million has that mark (computed), and such a stored session was not found after its eviction. The request's lifetime decides now.
- **Two of three runs at 5,000 stored turns a second, with a `--resident-timeout` of 1 s, ended with `session_deleted` for a new response.** The likely cause is an eviction before an overloaded gateway had the turn's last event. A gateway now finishes such a stream from the store. A run on three cores did not reproduce the error, so that cause is inferred.
