# One frame a step between two nodes

## Problem

In each step, a node sent each of about 16 peers a frame of `Append`s, and answered each peer's with a frame of `Ack`s. A standby also fetched the new blocks of its streams one round trip after another, because its [window](copy-congestion.md#a-window-replaces-the-spacing) had room for only one request, however small.

## Decision

**Only the shared window is kept,** and only after a request for one block: without the wait, its first version caused 25 and 44 false failovers on simulated slow hosts. Its gain alone has not been measured on an idle machine. The wait is in the history, up to the commit "Send acknowledgements at once again". By itself it showed no clear gain in CPU at 40 tokens a second, and it delays every token. It also failed `TestRackDrainIsCloseToItsBound`, with one session that was repairing during a drain. That happened in one of 17 seeds, and was not traced. The wait may still pay where packets are dear.

## What was built

- In the middle of a stream, an `Ack`, and a `Fetch` of the latest blocks, waited for the follower's own next step if that is due within 20 ms. The frame reports the wait, as QUIC's acknowledgements do, so that the background queue does not take it for congestion. An owner of protocol 4 gets its `Ack`s at once.
- A node with fewer than twelve peers does not wait. With four nodes, that gained nothing and raised the p99 of gaps from 31 to 34 ms to 45 to 52, even after the correction below.
- Small requests share a standby's window.

Measured on a KVM guest with 32 AMD EPYC vCPUs that ran nothing else, in three alternating runs of `tandem bench --start-rate 1500 --warmup 2s --duration 5s`. Wide is `--nodes 24 --racks 6 --gateways 2 --streams 3400 --tls --block-size 256`. Both versions release a step's tokens together.

| Nodes' µs a token | Before | With both changes |
|---|---|---|
| Wide | 34.9, 33.2, 33.6 | 31.5, 30.1, 31.2 |
| Wide with `--token-rate 150 --tokens-per-step 3`\* | 21.6, 18.2, 18.2 | 12.3, 11.9, 12.1 |
| `--nodes 4 --streams 520`\* | 64.2, 24.2, 26.2 | 26.9, 24.2, 24.0 |

\* The second column includes the rejected shortcut below. Its four nodes still waited. The first run of all was the guest's first use of its memory.

All TCP segments, those of the clients included, fell by 7% on Wide and by 22% at 150 tokens a second. With four nodes, the blocks' bytes dominate and nothing changed.

The wait alone was compared only on four cores of a busy machine, with ten nodes and before the limit on peers. At 40 tokens a second its gain was within the noise: 33.2 and 29.6 µs without it, and 33.3 and 32.3 with it, at 5% fewer segments. At 150 it was 16.0 and 17.3 against 13.3 and 16.7. So the shared window probably explains much of the gain at that rate.

**The price is about 20 ms of latency** for every token but the first and the last. The protection delay's median rose from 1.25 ms to about 20.

**The first version skipped steps.** An `Ack` that arrived just after the owner's next step began was held for that step's end too, and the p99 of gaps rose from 32 to 49 ms. Such tokens now leave at once. On the busy machine, the p99 is 32 to 33 ms with the wait and 33 to 34 without.

## Rejected

A follower skipped its block list and its missing ranges for a token that completed no block. Those had 5% of a profile, but Wide cost 32.3, 30.9 and 32.0 µs with the shortcut. The samples were probably cache misses that the `Ack` then takes instead.

## What remains

In a profile of twelve nodes, system calls take 23% and Go's scheduler 10%. The first access to a session in `HandleAppend` and `HandleAck`, with its lookup, takes 15%. [Prefetching](token-and-block-paths.md) has been tried for that twice.
