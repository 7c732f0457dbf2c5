# A retry hid a session's loss from another gateway

**Found by** an independent model-run review of the idempotency fixes.

**How it showed.** A session with an idempotency key was lost, and a retry reached another gateway. The first gateway's stream ended with `session_deleted`, which is not retryable, and no member wrote the turn's usage record.

**Cause.** A retry deletes the failed record at once. The first gateway then found no record, and assumed that an owner had deleted the session and written its usage.

**Fix.** For a session whose ID is derived from a key, an absent record means `session_lost` if the owner appears to have failed, because a working owner announces a deletion. A gateway that polls such a turn writes a `running` record whenever the session has gone. After a real deletion the owner's record replaces it.

**Rejected.** A delay before the deletion only narrows the race. A `running` record after every 404 would add a line for most clients that disconnect.

**Still open.** A client of the session API can delete a lost session before the turn's gateway has read the failure. Up to 55 s of that turn is then not billed. `TestDeletionDoesNotHideLossFromOtherGateway` is expected to fail.

**Cost.** If a tenant deletes such a session while a gateway cannot reach its owner, that gateway's stream gets `session_lost`.

**Test.** `TestRetryDoesNotHideLossFromOtherGateway`.
