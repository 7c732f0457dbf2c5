# Retries with an idempotency key

An independent model-run check of the clients found these, all but the last without a fault.

**A retry needed the first request's sources.** It got 400 if the previous response had been deleted. With automatic compaction, it got 409 and a second summary's bill once the first summary had expired. A retry was a repeated create, which the owner recognizes by a digest of the whole input, so the gateway had to build that input again. A stored response now saves a hash of its HTTP request, and a retry reads the key's response before it builds anything. A turn without events still goes through the create, which confirms it. This costs each keyed, stored request one read of etcd. The test is `TestRetriesOfStoredResponses`.

**Keyed requests filled the nodes.** 400 keyed chat completions of one conversation got another tenant refused, with no turn running. Each keeps a log with a visible turn, so it counted neither as a cache nor against a quota. Such sessions now expire after the caches, while they take the share of logs by themselves. Treating them as plain caches was wrong: a second independent check showed that another tenant's stored logs then deleted every key at once. The first version looked only at the last turn, and seed 2633 showed it deleting a session whose earlier turn had a reader. Charging it to the quota was rejected: the docs promise that an unstored request counts only while it runs. The cost is that a node short of memory forgets old keys early. The test is `TestFinishedReplayableTurnExpiresLikeACache`.

**A deleted response was replayed** if a later response kept its session. The owner matched the digest of an erased turn, and now answers 404. The test is `TestRetriesOfStoredResponses/after_its_deletion`.

**A key had no record of its own**, only a sequence of session names. Once a deleted response's session was gone, the same key started a new turn under the deleted ID. After a loss the key moved to its second name, and returned to the first when that failed record expired, so it started a third turn.

A key now has one name. A retry that finds a failed session deletes it, bound to its UID, and creates the next under the same name. The ID of each turn in such a session ends with the session's UID, and every request for that ID is bound to it. That includes later turns without a key, whose IDs could return in the same way.

Rejected: probing the next name too covers one loss but not two. A pointer from the key to a random name would keep the form of the IDs, but cannot tell a create in flight from a deleted session. The first version put the UID before the turn's number, which broke a script that takes the session from between the underscores.

The costs: the responses of a replaced session get 404 instead of 410, and a gateway of 6a90e0b, which ignores keys anyway, does not find these IDs. The tests are `TestRetriesOfStoredResponses/after_its_session's_deletion`, and `key_reuses_deleted_response_id` and `key_is_forgotten_after_loss` in `TestFixedIssues`.

**An unstored request's retry still needed its sources.** A later independent model-run check of the clients showed that its summary expired `--cache-timeout` after the summary ended, even while the answer ran. The retry was then billed for another summary, and got 409 or a second answer. A deleted previous response gave it 400.

The answer's turn now saves the summary, and a retry looks there first. An unstored response also saves its metadata, and is replayed like a stored one, but no other request finds it. Renewing the summary's session instead would not survive its loss or eviction. The cost is one read of etcd for each keyed response, and for each keyed message that needs a summary. The tests are `TestRetriesOfUnstoredResponses` and `TestRetryOutlivesItsSummary`. `/v1/responses/compact` repeats its input, so its retry still needs the previous response.

**A key that was repeated within milliseconds of its response's deletion** still got that response, in 6% of the tries of an independent model-run check of these fixes. The owner refused an erased turn only while another stored turn kept the session. It now also refuses one that was stored itself, so the retry gets 404 until the session has ended. That has no cost. The test is `TestRetryJustAfterDeletion`.
