# A saturated gateway stopped all of its streams

> **Partly replaced** by [overload.md](overload.md): the refusal follows the scheduling delay, and the open cases are fixed.

**Found by** the [run on 2,000 nodes](copy-congestion.md#overloaded-gateways), which collapsed during its ramp. Its first symptom was that nodes suspected their gateways after 4.4 s. `cpu_shortage`, with 24 nodes and a gateway on one core, had the same first symptom. We infer from that that the cause is the same; the fleet has not run again.

## Cause

Events had no flow control towards a gateway. One that fell 600 ms behind had to discard every event, because its lease had ended, and asked for each stream again once for every discarded message. It also suspected all nodes, searched for relays and read every record. All of that lengthened its backlog. In the simulator, a gateway whose messages needed 1.2 times its CPU stopped delivering within a second.

Nothing refused a session for lack of CPU either.

## Fix

1. Once a gateway has not echoed an owner's events for 250 ms, each reader has only one message in transit, and the next carries all tokens since. That lasts until 5 s after a message last had to wait. A turn's last message never waits. Gateways of 6a90e0b need no change.
2. A gateway refuses new sessions while two consecutive round trips to most of its preferred nodes have each queued for over 200 ms. One stall, one slow node or a long path does not count.

Each cell is one run of real processes on a busy machine, and gives the admitted streams and their longest pause. In the first row, 1,500 creates arrive in about 6 s at 8 nodes, and the gateway shares a core with ten busy loops.

| | Before | Change 1 | Both | Both, and a yield after each accept |
|---|---|---|---|---|
| Starved gateway | 1,331; 10.7 s | 1,256; 6.9 s | 1,149; 6.1 s | 549; 1.3 s |
| Its tokens a second, of those due | 33% | 94% | All | 79% |
| `cpu_shortage` | 315; 17.6 s | 278; 7.1 s, and 186; 10.0 s | 141; 3.8 s | 141; 2.0 s |

**Cost.** While flow control lasts, each frame with events is answered, and a token can wait for a round trip and the next token, or 250 ms if none follows. Refusals last for 2 s after the last slow round trip. A path that became over 200 ms longer [counted as an overload](bug-longer-path-refuses-sessions.md).

**Tests.** `TestSaturatedGateway`, `TestSaturatedGatewayRefusesSessions` and `TestBacklogMeter`.

**Wrong guess:** that a starved gateway alone would do. 600 admitted streams survived 25 busy loops without the fix, with a pause of 2 s, presumably because a real gateway reads and writes in batches. It takes arriving requests as well.

## Still open

- **A burst of requests at a starved gateway** (`cpu_shortage`). Even a refusal costs CPU, and Go runs hundreds of requests in the same queue as the streams. `runtime.Gosched` after each accept leaves the excess in the kernel's queue, and kept the 3 s in both runs above. It is not included: over 600 connections then had no answer after 10 s, and a stream that resumes after another gateway's crash would wait in the same queue. Requests for running turns need a priority first.
- **A gateway that slows fivefold at once** (`TestGatewaySlowsFivefold`) needs over 3 s for what was sent before flow control began. A window that always applies would bound that, at the price of an answer to every frame.
- Next turns of existing sessions are not refused for CPU.
