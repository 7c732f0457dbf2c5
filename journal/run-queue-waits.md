# Healthy nodes that waited for a CPU

## Problem

`TestSlowNode` and `TestFastRestart` had each failed once, because a healthy node was replaced after a silence of 129 and 124 ms. The harness had measured no stall of 60 ms. A ping leaves after 50 ms of silence, so one round trip of 70 ms is enough.

## Evidence

All figures are measured on virtual AMD EPYC cores, with the guest clock. A throwaway build logged each silence of 80 ms or more between two nodes without a fault. A sampler read each thread's CPU time and run-queue wait from `schedstat`.

- **Every such silence coincided with waits in the kernel's run queue.** None needed another explanation, such as a held lock or a blocked log.
- **With proxies, the test process waits.** In a silence of 117 ms on three otherwise idle cores, one of its threads waited 132 ms, and one of the node's 61 ms. It forwards every message, so to the nodes this is a silent network.
- **In namespaces, the nodes wait,** when many streams or long prompts start, or sessions move. `TestSlowNode/loss_input`, alone on three cores, had silences of 126 and 131 ms, with waits of 83 and 127 ms. Only the adaptive timeout or a second observer prevented a failover. Over half of the CPU time is the kernel's. The first write to a huge page takes 5 ms on this host.
- **The old probes miss this.** They sleep on each CPU, and the scheduler prefers a thread that has slept. They saw no stall while a node's thread waited 107 ms.

The two original failures left no such record, so their cause is inferred. A node that was starved on purpose gave the same picture: silences of 120 and 126 ms, and no stall of 60 ms.

So the nodes did what they promise, and the detector is unchanged.

## Decision

1. **Each cluster gets two cores,** also in the scripts of known issues. The tests in namespaces run one after another. They had run three at a time on five cores, and the fault suite three on three.
2. **The harness logs the wait of a healthy node that is replaced,** and that of the proxies, within the silence. The scenario still fails. A node that was stopped for 300 ms had waited 1 and 3 ms, and one at idle priority beside two busy loops 103 to 174 ms.

Each figure is one run, beside other work on the host's other cores. The throwaway build counts an answer that ends a silence, so it can miss one that ended in a failover. In the runs with an asterisk, the harness saw no failovers; see below.

| Tests | Cores | At a time | Silences from 80 ms | From 120 ms |
|---|---|---|---|---|
| Fault suite, 296 scenarios | 3 | 3 | 8* | 0 |
| The same beside bursts of compilation | 3 | 3 | 5*, 54 | 0, 5 |
| Fault suite | 6 | 3 | 0*, 1 | 0, 0 |
| Namespaces, 36 scenarios | 3 | 1 | 57 | 4 |
| Namespaces | 6 | 1 | 0 | 0 |

The wait is sampled every 20 ms, so it can exceed the silence by one sample.

## What did not help

- **A guest clock that passes 20 ms of a stall instead of 40.** With emulated stalls of one core, 2 silences reached 80 ms against none, and with stalls of all cores none did either way. That is too little to change every check's clock.
- **Excusing a failover by the measured wait,** in at most two scenarios of a run. An independent model-run review rejected it: with enough cores, a wait mostly comes from the cluster's own burst after a fault, which is the cascade that the check must find. No run had needed it.
- **A first version of that excuse read the log's `duration` as a number.** The harness skipped each line that it could not decode, so it saw no failover at all, and everything passed. Only the stopped node above revealed that. Such a line is now an error, and `TestGatewayLoss` requires a logged failover.

## Other assumptions about time

| Test | Assumption | Now |
|---|---|---|
| `TestLossDuringRepair` | The owner fails within the 1.5 s of a copy. With a delay of 2 s, both cases that need a rebuild failed. | One block is withheld, and they pass with that delay. |
| `TestReturningNode` | The node is dropped within four events, and is back before the scenario ends. Its one failure was not reproduced in 16 runs beside busy loops. | It waits for each, for up to 15 s. The history's checks are the same. |
| `cpu_shortage`, `drain_under_cpu_shortage`, `branch_misses_cache` | No other script uses the cores that they saturate. On shared cores, a pause reached 2.05 of its 3 s. | They run alone. That pause was then 0.70 s. |

## What remains

The detector cannot tell a long wait from a freeze, so other load on a check's cores can still fail a scenario.

A hypervisor's stall of a running thread is no run-queue wait. The guest clock passes 40 ms of each, so two in one round trip can still fail a scenario.
