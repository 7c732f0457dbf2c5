# A stored turn was never billed

**Found by** an independent model-run check of 5be62f35.

**How it showed.** All three nodes were killed between the store's write of a turn's end and its reply. The client read that turn and continued it, and only the later turn was billed.

**Cause.** Only a running node wrote records, once the store had confirmed the write.

**Fix.** A gateway writes the record from the chain before anything follows such an object: a restore, an erasure, a deletion or the sweep's end of the lost residency. The object names its residency, so the `id` is the nodes'. The record has the object's time, because most such turns are billed already.

**Rejected.** The node that restores the session could write the record, but many sessions are only read or deleted.

**Cost.** One more read of each idle session whose nodes were all lost. A gateway's log can now have usage records.

**Test.** `TestStoredTurnOfLostNodesIsBilledOnce`.
