# Deferring the bill of a request that can still fail

## Problem

[Billing the log](billing-the-log.md) bills a turn at its `done` entry, whatever its client has received. Model-run checks showed that ordinary faults then bill the SDKs' default request twice: it is not streamed and has no key, so its client can only repeat it. The rule is now that a request is billed only if its tenant has the result, can fetch it, or has ended it.

## Options

They were compared by reasoning, and the last was built.

| Option | Result |
|---|---|
| Treat such a turn as unresumable, and keep billing at `done` | It misses turns that end within 400 ms of a gateway's crash, a stall of the store after `done`, and finished choices. |
| A gateway logs a retraction | The scheme of 369a5d5. It is lost with the gateway, and breaks "count each `id` once". |
| Wait for the store instead of answering 503 | The client's timeout then bills the request beside its retry. |
| Bill after the answer has been sent | No latency, but an owner that hears nothing cannot tell whether it may erase the response. |
| Settle the bill just before the answer | Silence proves that no client has the ID, so the owner erases the turn, and no conversation lists it. |

The state is two fields of the checkpoint, in a slot that 5be62f35 skips. No log entry or stored object changes. A node of that release bills at `done` as before, with the same `id`.

## What did not work

- **A flag in the erase entry as the waiver.** Finished choices and summaries would stay unerased until their request ends, and hold the tenant's `context-bytes`. So an erase can keep the bill deferred, and the gateway renews that each second.
- **Erasing each unstreamed response whose client disconnects.** A tenant can derive the ID of a chain's next response and read it. The owner erases it only if nobody has.
- **Keeping an erased turn's log until its bill is settled.** A model-run check sent `n: 48` with an image of 4 MiB to nodes of 256 MiB. The finished choices filled them, uncharged, and the request and another tenant got 503. A node that needs the memory now bills such a turn and drops it (`TestFinishedChoicesPinNoMemory`).
- **Counting the deferral from the session's last use.** An eviction moves that time back, so a tenant could have made its choices free by filling the memory.

## Cost

An unstreamed answer without a key, a background response and a response in a conversation wait for one more commit on the session's nodes. For an unstored turn that is the erase, which used to follow the answer. In three alternating runs on a busy host, the median of a one-token completion was 6.0 to 7.8 ms before and 7.9 to 10.7 ms after, and that of a response 8.6 to 13.5 ms and 10.6 to 11.9 ms (measured, with other changes). A finished choice that a full node has dropped stays billed if its request fails. A gateway that crashes between the settlement and its write leaves a bill without an answer, which no protocol can exclude.
