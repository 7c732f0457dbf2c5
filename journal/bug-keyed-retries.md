# Retries with an idempotency key

An independent model-run check of the clients found these, all but the last without a fault.

**A retry needed the first request's sources.** It got 400 if the previous response had been deleted. With automatic compaction, it got 409 and a second summary's bill once the first summary had expired. A retry was a repeated create, which the owner recognizes by a digest of the whole input, so the gateway had to build that input again. A stored response now saves a hash of its HTTP request, and a retry reads the key's response before it builds anything. A turn without events still goes through the create, which confirms it. This costs each keyed, stored request one read of etcd. The test is `TestRetriesOfStoredResponses`.

**Keyed requests filled the nodes.** 400 keyed chat completions of one conversation got another tenant refused, with no turn running. Each keeps a log with a visible turn, so it counted neither as a cache nor against a quota. Such sessions now expire after the caches, while they take the share of logs by themselves. Treating them as plain caches was wrong: a second independent check showed that another tenant's stored logs then deleted every key at once. The first version looked only at the last turn, and seed 2633 showed it deleting a session whose earlier turn had a reader. Charging it to the quota was rejected: the docs promise that an unstored request counts only while it runs. The cost is that a node short of memory forgets old keys early. The test is `TestFinishedReplayableTurnExpiresLikeACache`.

**A deleted response was replayed** if a later response kept its session. The owner matched the digest of an erased turn, and now answers 404. The test is `TestRetriesOfStoredResponses/after_its_deletion`.

## Still open

Both cases have one cause: a key has no record of its own, only a sequence of session names.

- Once a deleted response's session is gone, the same key starts a new turn under the deleted ID (`TestKnownIssues/key_reuses_deleted_response_id`).
- After a loss the key moves to its second name, and returns to the first when that failed record expires (`TestKnownIssues/key_is_forgotten_after_loss`).

Probing the next name too would cover one loss but not two, so it was not done. A fix needs response IDs that include the session's incarnation, and a key that keeps one name.
