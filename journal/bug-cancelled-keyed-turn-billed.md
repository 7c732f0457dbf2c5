# A retry that got only an error made its turn billed

**Found by** an independent model-run check of the clients.

**How it showed.** A chat completion with an idempotency key and without a stream got 503 while its nodes were frozen. Its retry came after `--abandon-timeout`, and got 410 `cancelled`. The turn was billed, although no client had any of it.

**Cause.** A retry wrote the `replayed` record, which [revokes the retraction](bug-keyed-error-billed.md), as soon as the gateway had the done event. These APIs then turn a cancelled output into an error.

**Fix.** The consumer of the events writes that record: a stream when it encodes the done event, and any other request unless it drops a cancelled output, as a summary does too. A stream that ends earlier is billed for its [delivered tokens](bug-tokens-in-transit-billed.md), which before were free.

**Not changed.** The key keeps a turn that its tenant has cancelled, so further retries get 410 too. An abandoned turn is [replaced](bug-key-keeps-abandoned-turn.md).

**Cost.** None.

**Tests.** `TestRetryOfCancelledTurnBillsWhatItReceives` and `TestPartialReadOfRetractedTurnIsBilled`.
