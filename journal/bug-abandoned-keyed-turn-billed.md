# A request with a key was billed for a final error after its gateway froze

**Found by** an independent model-run check of the clients.

**How it showed.** The gateway of a chat completion with an idempotency key and without a stream was frozen for longer than `--abandon-timeout`. The client, which never left, got 410 `cancelled` and was billed. Without a key it got 503 and no bill.

**Cause.** The done event of a resumable turn did not say whether a tenant or the timeout had cancelled it, so the gateway took it for the tenant's own doing.

**Fix.** The done event of an unstored turn with a key states that it was abandoned. If the request that started it is still waiting for a result, the gateway retracts the turn and answers 503. The retry then [starts a new turn](bug-key-keeps-abandoned-turn.md).

**Not changed.** A stream or a stored response ends as cancelled, and is billed, because its client has the tokens.

**Cost.** One byte in such a done event.

**Test.** `TestAbandonedTurnOfWaitingClientIsRetried`.
