# A background response with a key was billed for an error

**Found by** an independent model-run check of the clients.

**How it showed.** The nodes froze between a create's reply and its claim, and the client got 503. After the thaw the claim arrived, and the whole turn ran and was billed.

**Cause.** The gateway retracted such a turn only without a key. It assumed that a retry would get the turn, as it [once did](bug-keyed-error-billed.md) for other requests.

**Fix.** It always retracts the turn. A retry that gets the response's ID writes the `replayed` record at once, because a background response is billed whether or not it is read.

**Not fixed.** The [summary](bug-summary-of-refused-answer-billed.md) of a request with a key rests on the same assumption. A retry can get it from the answer's session, and then knows no turn for which to revoke a retraction. No fix has been tried. `TestKeyedSummaryOfRefusedAnswerIsNotBilled` is expected to fail.

**Cost.** One log line for each retry of a background response.

**Test.** `TestKeyedBackgroundResponseIsBilledOnlyIfAccepted`.
