# A retry hid a session's loss from another gateway

**Found by** an independent model-run review of the idempotency fixes.

**How it showed.** A session with an idempotency key was lost, and a retry reached another gateway. The first gateway's stream ended with `session_deleted`, which is not retryable, and no member wrote the turn's usage record.

**Cause.** A retry deletes the failed record at once. The first gateway then found no record, and assumed that an owner had deleted the session and written its usage.

**Fix.** For a session whose ID is derived from a key, an absent record means `session_lost` if the owner appears to have failed, because a working owner announces a deletion. A gateway that polls such a turn writes a `running` record whenever the session has gone. After a real deletion the owner's record replaces it.

**Rejected.** A delay before the deletion only narrows the race.

**The same after a client's deletion.** A client of the session API could delete a lost session before the turn's gateway had read the failure, and up to 55 s of the turn was not billed. Now a gateway that has seen tokens of a running turn writes their count whenever its session is gone, unless the turn's request got only an error. The count is never above the owner's, so it matters only if no owner wrote one. The metrics omit it. Writing it only if the owner appears to have failed would miss an owner that has ended the session itself, or has thawed and found no record.

**Cost.** If a tenant deletes such a session while a gateway cannot reach its owner, that gateway's stream gets `session_lost`. A running turn whose session is deleted has one more log line, and so can an unstored one with a short context whose client disconnects.

**Tests.** `TestRetryDoesNotHideLossFromOtherGateway` and `TestDeletionDoesNotHideLossFromOtherGateway`.
