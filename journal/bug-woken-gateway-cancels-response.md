# A gateway that woke from a freeze cancelled a stored response

**Found by** an independent model-run check of 5be62f35.

**How it showed.** A client timed out on a frozen gateway, which woke before the client had resumed elsewhere. The response was `cancelled` after 290 of 600 tokens, and billed.

**Cause.** The gateway took each closed connection for its client's cancel.

**Fix.** The streams' timer detects a stall of the process of 1 s or more. For the 5 s after it, in which each connection is written or watched, the disconnect of a request that has met the stall counts as a fault: a stored response waits for its reader, and a turn that cannot be resumed is free.

**Cost.** A response whose client really leaves in those 5 s runs on for `--abandon-timeout`.

**Test.** `TestStallIsReportedUntilEachConnectionWasWritten`.
