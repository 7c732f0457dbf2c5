# References to short input items were refused as too long

**Found by** an independent model-run check of the clients.

**How it showed.** A request referred to one short input item of each of 45 responses whose conversation had 100,000 tokens. It got 400 `context_length_exceeded`.

**Cause.** To find one input item, the gateway reads its response's whole history. It kept all of those, and limited their sum to 16 MiB. Output items that nothing referred to counted too, and a response counted twice towards the limit of 1,024 if both its input and its output were read.

**Fix.** The gateway reads one response at a time, keeps only the referenced items, and returns the rest to the tenant's share of memory. Only those items count, and each response counts once.

**Rejected.** One read for all responses of a session is wrong once a turn has other instructions or a summary, because its history then does not extend the previous one. A read of one item needs its offset, which the IDs that clients already hold lack.

**Cost.** One request can read up to 1,024 histories, one after the other. That is the work of as many requests for `input_items`, within the same window of its tenant, and it ends when the client disconnects.

**Test.** `TestShortItemsOfLongConversationCanBeReferenced`.
