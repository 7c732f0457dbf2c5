# Healthy nodes that waited for a CPU

## Problem

`TestSlowNode` and `TestFastRestart` had each failed once, because a healthy node was replaced after a silence of 129 and 124 ms. The harness had measured no stall of 60 ms. A ping leaves after 50 ms of silence, so one round trip of 70 ms is enough.

## Evidence

All figures are measured on virtual AMD EPYC cores, with the guest clock. A throwaway build logged each silence of 80 ms or more between two nodes without a fault. A sampler read each thread's CPU time and run-queue wait from `schedstat`.

- **Every such silence coincided with waits in the kernel's run queue.** None needed another explanation, such as a held lock or a blocked log.
- **With proxies, the test process waits.** In a silence of 117 ms on three otherwise idle cores, one of its threads waited 132 ms, and one of the node's 61 ms. It forwards every message, so to the nodes this is a silent network.
- **In namespaces, the nodes wait,** for up to 86 ms, when many streams or long prompts start. Two thirds of that CPU time is the kernel's. The first write to a huge page takes 5 ms on this host.
- **The old probes miss this.** They sleep on each CPU, and the scheduler prefers a thread that has slept. They saw no stall while a node's thread waited 86 ms.

The two original failures left no such record, so their cause is inferred. A node that was starved on purpose gave the same picture: silences of 120 and 126 ms, and no stall of 60 ms.

So the nodes did what they promise, and the detector is unchanged.

## Decision

1. **Each cluster gets two cores,** also in the scripts of known issues. The tests in namespaces run one after another. They had run three at a time on five cores, and the fault suite three on three.
2. **The harness measures the wait of the node itself,** and of the proxies. A failover is excused if one thread of either waited for half of that very silence, and at least 60 ms. Time that the guest clock omits does not count. The excuse is logged, and applies once in a scenario and in two scenarios of a run.

| A healthy node is | Its wait in the silence | Result |
|---|---|---|
| Stopped for 300 ms, as a held lock would | 1 and 3 ms | Both scenarios fail |
| At idle priority beside two busy loops | 103 to 174 ms | Two scenarios pass, and the third fails by the limit |

The wait is sampled every 20 ms, so it can exceed the silence by one sample.

## What did not help

- **A guest clock that passes 20 ms of a stall instead of 40.** With emulated stalls of one core, 2 silences reached 80 ms against none, and with stalls of all cores none did either way. That is too little to change every check's clock.
- **A first version of the excuse read the log's `duration` as a number.** The harness skipped each line that it could not decode, so it saw no failover at all, and everything passed. Only the stopped node above revealed that. Such a line is now an error, and `TestGatewayLoss` requires a logged failover.

## Other assumptions about time

| Test | Assumption | Now |
|---|---|---|
| `TestLossDuringRepair` | The owner fails within the 1.5 s of a copy. With a delay of 2 s, both cases that need a rebuild failed. | One block is withheld, and they pass with that delay. |
| `TestReturningNode` | The node is dropped within four events, and is back before the scenario ends. Its one failure was not reproduced in 16 runs beside busy loops. | It waits for each, for up to 15 s. The history's checks are the same. |
| `cpu_shortage`, `drain_under_cpu_shortage`, `branch_misses_cache` | No other script uses the cores that they saturate. On shared cores, a pause reached 2.05 of its 3 s. | They run alone. That pause was then 0.70 s. |

## What remains

A hypervisor's stall of a running thread is no run-queue wait. The guest clock passes 40 ms of each, so two in one round trip can still fail a scenario.
