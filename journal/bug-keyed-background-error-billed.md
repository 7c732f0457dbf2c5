# A background response with a key was billed for an error

**Found by** an independent model-run check of the clients.

**How it showed.** The nodes froze between a create's reply and its claim, and the client got 503. After the thaw the claim arrived, and the whole turn ran and was billed.

**Cause.** The gateway retracted such a turn only without a key. It assumed that a retry would get the turn, as it [once did](bug-keyed-error-billed.md) for other requests.

**Fix.** It always retracts the turn. A retry that gets the response's ID writes the `replayed` record at once, because a background response is billed whether or not it is read.

**Elsewhere.** The [summary](bug-keyed-summary-billed.md) of a request with a key rested on the same assumption.

**Cost.** One log line for each retry of a background response.

**Test.** `TestKeyedBackgroundResponseIsBilledOnlyIfAccepted`.
