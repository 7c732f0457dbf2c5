# The bill of a keyed turn whose client got nothing

## Problem

A request with an `Idempotency-Key`, without a stream and without `store`, runs for `--abandon-timeout` after its gateway fails. It was then cancelled and billed. A later retry cannot use a truncated answer, so it started a new turn, and the request was billed twice. A frozen gateway makes that likely, because the SDKs wait ten minutes. Two tests expected both bills.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Every such turn is free | A tenant could spend engine time for nothing by disconnecting. |
| It runs to its end without a reader | A client that has left would pay for the whole turn, and the documented timeout would not hold. |
| The retry gets an error, and needs a new key | The SDKs' own retries would fail. |
| The new turn's record replaces the old one | The session API can read the old turn, so repeated retries would give free tokens. |
| **It is free if its reader was lost to a fault** | Chosen: it follows the rule that a turn which a fault ends is free. |

The request says that it withholds its tokens, and the owner passes that on as a claim, so it survives a failover. A client's disconnect clears it, and such a turn stays billed. A node of 369a5d5 reads the new claim as unanswered, and continues once the gateway repeats its read.

## Related: a turn that is lost before the store has its end

The bill follows the commit of `done`, which precedes the write to the store. If all three nodes fail between the two, the turn is lost and billed; a model-run check saw that once in 32 kills of a whole cluster. Billing after the write would leave the opposite window, with a stored turn that has no bill. Only a bill that is derived from the stored object would close both. It is an open bug.
