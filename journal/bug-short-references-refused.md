# References to short input items are refused as too long

**Found by** an independent model-run check of the clients. Still open.

**How it shows.** A request refers to one short input item of each of 45 responses whose conversation has 100,000 tokens. It gets 400 `context_length_exceeded`.

**Cause.** To find one input item, the gateway reads its response's whole history. It limits the sum of those reads to 16 MiB.

**No fix was tried.** Without that limit, one request could make a gateway read 1,024 whole histories. A fix needs a read of one item, or one read for all responses of a session.

**Test.** `TestShortItemsOfLongConversationCanBeReferenced`, which is expected to fail.
