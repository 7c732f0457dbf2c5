# One request exhausted a gateway's memory

**Found by** an independent model-run check of 5be62f35.

**How it showed.** An unstreamed chat completion with `n: 128`, 20 alternatives and 8,000 tokens took the gateway over 2 GiB.

**Cause.** Collected output was charged to nobody, and its JSON, six times as large, was built whole and copied twice.

**Fix.** Output is charged to its tenant as it arrives, and the JSON is written while it is encoded. A request whose `n` and `max_tokens` could exceed the limit gets 400 at once. That request now gets its 1,577 MiB with a peak of 479 MiB (measured once).

**Elsewhere.** Reads of stored responses and the log probabilities that a streamed response retains are charged too. So is a body again after its wait in the queue. A panic while a result is produced now ends only its request.

**Cost.** A result of over 256 KiB has no `Content-Length`. A tenant's concurrent large results can get 503.

**Rejected.** Reading each choice from its node while the answer is written needs no memory, but a node's loss would then break an answer that has begun.

**Tests.** `TestOutputIsLimitedForEachRequestAndTenant`, `TestOversizedResultIsRefusedByName`, `TestLargeResultIsSentWhileItIsEncoded` and `TestBodyIsChargedAgainAfterItsWait`.
