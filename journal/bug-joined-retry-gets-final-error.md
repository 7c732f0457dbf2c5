# The retry of a response got a final error for a lost session

**Found by** an independent model-run check of the clients.

**How it showed.** The retry of a response with an idempotency key joined its running turn, whose owner and buddy then crashed. It got 410, which the SDKs do not retry, although a further retry would start a new turn.

**Cause.** Such a retry reads the turn instead of repeating the create. The gateway makes a session's failure retryable only for an operation with a nonce, which the read lacked.

**Fix.** The read has a nonce, so each of its errors is that of a repeated create.

**Cost.** None.

**Test.** `TestJoinedRetryOfLostResponseIsRetryable`.
