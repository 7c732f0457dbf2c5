# One adaptive timeout

Replaces the formulas of [cpu-contention.md](cpu-contention.md) and [second-observer.md](second-observer.md).

## Problem

Five rules extended a failure timeout: three times the longest jitter, six times the third longest, a count of false suspicions for each peer, a count for all peers, and a switch that turned the second observer off. Each had been added for one failed experiment. They all say that an answer has lately been late.

## Decision

The detector keeps the four longest delays of the last 10 s for each peer, and the same for all peers together, in which one peer has at most one entry. A false suspicion is simply a long delay. The timeout is their sum, with the longest counted twice, and at most 1 s. It applies with one observer or two.

| Delays | Before, with one observer; with two | Now |
|---|---|---|
| None | 200; 120 ms | The same |
| One of 150 ms | 200; 450 ms | 300 ms |
| Three of 150 ms | 750 ms | 600 ms |
| One false suspicion of 300 ms | 200 ms | 600 ms |

These are computed, before the decay. The detector has eight constants fewer.

## What we tried

- **Delays of up to 1 s counted.** A link that had been cut for a second was then suspected after 850 ms instead of 200 ms. A delay of 400 ms or more now counts as a fault, because a failover costs less.
- **Flapping derived from the delays.** It then missed repeated long freezes. It is now two recoveries within 10 s.

## What remains

The path score, the detection of stalled blocks and the two limits on evacuations are unchanged. Each came from a run with real packet loss, and the simulator alone cannot show that it is safe to delete.
