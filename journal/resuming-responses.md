# Resuming a stored response

An independent, model-run check found two faults after the failure of a gateway.

## Long responses took 10 s to resume

A sequence number depends on all earlier text, so `starting_after` reads the turn from its start. It did that twice, once to check the cursor and once to stream. 300 responses of 75,000 tokens paused for 10.1 s.

`BenchmarkResumption` resumes 32 such responses together. These figures are measured, with the whole cluster on three cores of a busy machine:

| | Wall time for a token | Of the router's CPU |
|---|---|---|
| One pass instead of two | 170 ns | 125 ns |
| Also: the router passes a batch on whole, batches of 48 KiB, and a short path in `Entry.Decode` | 116 ns | 17 ns |

The last three were not measured one by one. The router's part matters most, because it runs under the cell's lock: 22 million tokens would hold that for 2.8 s (computed). The remaining 100 ns are the encoder's, on all cores. The check's script now has no pause above 3 s on the same three cores.

**Rejected**

- *Sequence numbers derived from event IDs* would need no read. They would have gaps, and differ between releases during a rollout.
- *Larger batches for every reader.* A tenant's [window](tenant-isolation.md) counts batches, and one of 48 KiB becomes 600 KB of writes. So only a reader that writes nothing yet asks for them.

**What remains.** The time still grows with the output: about 30 million tokens in 3 s for each core of the gateways (computed).

## A gateway that had been frozen cancelled the resumed response

It found the closed connection, and a disconnect cancels a response. That cancel is now marked, and yields to another reader. The owner checks other gateways. The router checks its own, because only it can tell the closed call from a new one. Within a second of a failover or a lost reader, the owner makes the cancel wait, since the other reader may not have returned yet.

**A mistake.** The first version counted each read, and a `GET` of a running response is one for a moment. A polling client thus kept a disconnected response running. Such reads are now marked as polls.

**What remains.** A gateway that notices the disconnect before the client resumes still cancels, as for any disconnect. `background` or an idempotency key prevents that.

## A keyed retry during the prefill needed the previous response

Before the first token, a retry repeated the create, so that only an answered request would be billed. It got `previous_response_not_found` if that response had been deleted. Since [the bill follows the log](billing-the-log.md), the retry's read is enough, and the special case is gone.
