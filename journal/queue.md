# A queue instead of refusals

## Problem

At 69971ea, a turn without capacity got 503 at once. Of a burst of three times the capacity, two thirds failed, and each free slot went to whoever retried first, so a flooding tenant kept the others out.

## Design

Each gateway has one queue above the routers of all its cells. A request that may be a replay or a next turn is sent once before it waits, because only a node can tell. A refusal that an idle node would also give does not wait.

Gateways share nodes, so no gateway can decide alone whose turn is next. Each sends its nodes the rank of its first waiting turn every 150 ms. When a turn ends, its node offers the slot to the gateway with the best rank, and holds it for 250 ms. Capacity that no offer announces, such as a new node or a node of 369a5d5, is found by probes: one turn of each model is sent every 25 to 250 ms, and two more after each success. Neither depends on the length of the queue. 350 waiting turns caused 41 attempts and no epoch in 10 s (simulated).

## Options

Simulated with 48 slots, each row without one part of the design. Goodput is the mean number of running turns under sevenfold overload, for new sessions and for next turns. The share is that of a second tenant beside a fivefold flood, in four layouts, and should be 24.

| Variant | Goodput | Share | Other effect |
|---|---|---|---|
| As built | 47.5, 46.3 | 19.9 to 23.9 | |
| Probes without offers | 44.0, 47.9 | 10.0 to 34.5 | 17 of 24 priority turns on another gateway start in time. |
| Oldest first | 47.5, 46.6 | 2.3 to 23.9 | 2 of 24 priority turns start in time. |
| The reserve for next turns is always rounded up | 44.7, 47.0 | 17.6 to 22.0 | 40 epochs in 10 s of waiting |
| A refusal moves its session in a full cell too | 47.5, 45.3 | 20.7 to 23.9 | 40 epochs in 10 s of waiting |
| An offer is tried by one next turn, instead of four | 47.5, 46.0 | 21.9 to 23.9 | In ten seeds, next turns reach 43.4 to 46.0, instead of 46.1 to 47.0. |

These were not built:

- **Waiting at the owner.** A new session has none, and each node would hold bodies for slots that free up elsewhere.
- **A gateway reuses the slots of its own finished turns.** A gateway without running turns would never get one.
- **Offers whenever a slot is free.** A cluster that lacks memory always has free slots, and would poll.
- **A status before admission.** SDKs retry a 503, but not an error inside a stream.

## What was wrong

- **Next turns always went first.** A flood of conversations then starved every new session. They now lose that precedence above their tenant's equal share, and with it the slots that are reserved for them.
- **We expected admission to need no change.** The first version reached 44.7 and 41.7, with 944 moves in 20 s. The reserve for next turns stayed empty, and refused sessions [changed between full nodes](bug-refusals-write-etcd.md).
- **An offer passed over a turn whose probe was in flight,** and went to a later one. It is now attached to the probe.
- **Each comparison ranked two tenants.** With 10,000 turns of 1,000 tenants, an offer took 743 µs. Ranking each once takes 105 µs, and 5 µs with one tenant (measured).

## Results

Measured on one machine with three cores, four nodes, 48 slots and the fake engine. The queue and 69971ea ran alternately, three times each. `benchmarks/queueing.py` uses OpenAI's and Anthropic's SDKs without retries.

| | Queue | 69971ea |
|---|---|---|
| Completed of a burst of 144, while a node is killed | 144, 144, 144 | 45, 43, 43 |
| Its latest first token | 6.19 to 6.24 s | |
| Completed of another tenant's 6, beside a fivefold flood | 6 in each run | 0 to 2 |
| Their latest first token, on the flood's gateway | 0.64, 0.56, 0.56 s | |
| The same on another gateway | 1.28, 0.19, 1.02 s | |
| `tandem bench` with 336 streams, tokens a second | 1,945, 1,946, 1,946 | 1,901, 1,905, 1,910 |
| Its refusals in 10 s | 0 | 3,064, 3,085, 3,085 |
| Its CPU for each token | 415, 408, 381 µs | 708, 693, 604 µs |
| Its gateway memory for each running stream | 456, 436, 443 KiB | 159, 176, 159 KiB |

Both keep 47 of 48 slots busy, so the queue saves errors and CPU, not throughput. With inputs of 20,000 and 100,000 tokens and instant prefill, the burst also completed, with a latest first token after 6.4 and 8.2 s (one run each).

The flood's turns take 1 to 3 s, and the other tenant must wait for six of them to end. Why that takes longer on another gateway in some runs is not established.

## Limits

A gateway's crash loses its queue. Fairness between gateways holds only on nodes that they share, and nodes of 369a5d5 make no offers. With three of those among four nodes, a burst of 72 completed, but its last turn waited 10 s.
