# A finished background response still held the streams quota

**Found by** an independent model-run check of the clients.

**How it showed.** With `streams=1`, a client polled a background response until it had ended, and its next request got 429 for up to 0.5 s from the same gateway.

**Cause.** A turn without a reader was freed only by the gateway's own poll. A client's read or status request that showed its end freed nothing.

**Fix.** Each reply that describes a finished turn frees that turn's quota before the client sees it.

**Cost.** None.

**Test.** `TestFinishedTurnHoldsNoStreamQuota`.
