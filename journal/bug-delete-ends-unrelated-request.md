# Deleting an ended completion's session ended another request

**Found by** an independent model-run check of 5be62f35, once under load.

**How it showed.** A message reused the cached session of an ended completion, which a client then deleted. The message got the final 404 `session_deleted`, and was billed.

**Cause.** The router may continue any cached session, and a delete or a cancel applied to whichever turn ran there.

**Fix.** While the only turn of such a session belongs to a request that is too recent to have sent its headers, a tenant's delete or cancel gets 404, and the turn runs on. A stream has told its client the session's ID, so a delete still ends it, but with a retryable error if the router has selected that session.

**What failed.** The first fix spared the turn until its answer. A model-run check showed that neither a client with the headers of a slow request nor an operator could then end it.

**Tests.** `TestEndOfCachedSessionSparesLaterRequest` and `TestNamedTurnOfCachedSessionCanBeCancelled`.
