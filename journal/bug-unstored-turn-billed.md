# A turn that was lost before the store had its end was billed

**Problem.** Each node billed a turn when its `done` was committed. With a store, a committed turn is still lost if its three nodes fail before the write, which during an outage of the store can be minutes. Its client got `session_lost` and a bill.

**Fix.** The owner bills a stored turn when it could release its `done`, by the same limit. A follower bills the turns that the owner's `Append` reports as billed, so it needs no view of the store. A successor repeats the write, and bills.

| Rejected, on paper | Why |
|---|---|
| A refund record when a gateway writes the `lost` marker | The gateway knows neither the counts nor whether a bill exists, and every reader of the records would have to change. |
| Followers derive the limit from the count of stored objects | After the store is turned off, that count stops, and they would never bill. |

**Cost.** If all three nodes fail between the store's write and its answer, the turn survives and is free. The bill is one request later.

**Check.** The simulator now fails if a node bills a turn whose end the store lacks, if a confirmed turn has no bill after a single fault, or if any turn is billed twice. That last check had excused runs with a lost session or a restored etcd. The former code fails it in the default seeds.
