# A request that got only 503 was billed beside its retry

**Found by** independent model-run checks of the core and of the clients.

**How it showed.** A gateway was cut off from the nodes during a request without a stream. The client got 503 after 16 s and retried, and both turns were billed in full.

**Cause.** Only an erase from the gateway prevented the bill. It took the path that had just failed, and the response waited for its timeout.

**Fix.** The gateway writes a usage record with the outcome `undelivered`, which cancels all others of the turn, and repeats the erase in the background until a node answers. At first it sent only one, and a second check read a whole stored response that was not billed. The erase alone would not do, because the turn may have finished and been recorded by then.

**Cost.** Programs that merge usage records themselves must learn that outcome. If the gateway exits first, a stored response stays readable although it is not billed.

**Tests.** `TestUnreachableTurnIsRetracted`, `TestOnlyRetryableErrorsAreRepeated` and `TestUndeliveredTurnIsNotBilled`.
