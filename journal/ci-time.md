# The time of CI

## Problem

CI took 42 minutes on 32 cores, in seven serial phases, and `go test ./...` took 16 minutes on two. The goals were 15 and 3 minutes, with every check, seed and fault.

## Checks that could not fail

More tests side by side mean more contention, so these gaps were closed first.

| Gap | Change | What it had hidden |
|---|---|---|
| A known pause ended its simulation at 3 s. | The pause is recorded and bounded, and the run continues. | Streams ended with `session_unavailable` behind a lossy rack and on a saturated gateway. One run rebuilt blocks, and one drain timed out. |
| A deterministic test could be intermittent. | Each seed states its outcome. | Nine seeds no longer failed. |
| A script accepted any pause and any number of errors. | Each has limits, and none allows an error. | In three scripts, streams stop for as long as the trigger lasts: 11, 18 and 56 s. Their bound is only the script's length. |
| A host stall excused any number of refusals and failovers. | One stall in a scenario is an excuse. | Nothing: a run of all acceptance scenarios needed no excuse. |

## Where the time goes

Measured in one run on 32 virtual cores of an AMD EPYC. The first two rows ran while the hypervisor withheld 40 to 55% of the CPU time, which inflates both figures.

| Checks | Cores | Wall, s | CPU, s |
|---|---|---|---|
| Compilation, vet and linters | 32 | 320 | 1,180 |
| Simulator and mutants, beside the linters | 32 | 270 | 3,270 |
| Acceptance | 15 | 1,124 | 10,250 |
| Race detector | 6 | about 450, without one hanging test | 1,670 |
| Fault suite, in a later run | 4 | 207 | 590 |
| Packages | 4 | about 360, without that test | 630 |
| Scripts of known issues, in a later run | 7 | 196 | 580 |
| Namespaces | 6 | 199 | 560 |
| vLLM, llama.cpp and the Python engine | 4 | 751 | 1,020 |
| Agents, deployment, dashboard, SDKs and upgrade | 3 | 638 | 850 |
| `go test ./...` | 2 | 149 | 250 |

The checks on real time need about 16,400 CPU-seconds. To end within 15 minutes, after 3 minutes of computation, they would have to keep the machine 70% busy throughout, while a wait of 120 ms for a CPU causes a failover. **The goal of 15 minutes is missed.** The partitions are balanced for about 20 (computed). Acceptance has over 60% of that work, so any further gain must come from there.

## Options

| Option | Result |
|---|---|
| Four cores for each acceptance scenario | Measured one by one, over half of the 170 scenarios use less than one core on average, and the heaviest five. Each now reserves its mean, rounded up. The partition was 85% busy at times, without a failure from contention. |
| Simulations at idle priority beside the tests on real time | Written, and dropped before its first run. It would save up to 3 minutes, but a hypervisor does not know the guest's priorities. |
| One pool of cores for all checks | Not tried. Linking and the race detector use every core that they see, in bursts. |
| The fault suite with two scenarios for each core | It saturates its cores. Beside other load, stalls reached 1.5 s and many scenarios failed. CI uses 1.25. |
| A flag of the test binaries for long tests | `go test ./... -long` fails in each package that does not define it. A build tag works everywhere. |
| Building vLLM in each clone | 35 CPU-minutes. It now stays in the user's cache, and reinstalls in 12 s. |

## A host that withholds CPU time

For 35 minutes, the hypervisor withheld half of the machine's CPU time. Tests of pauses then failed, and every check took about twice as long. The compute phase now measures that share, and the tests on real time reduce their concurrency by it. A change after that phase is not noticed, but the table of times shows each check's share.

The first guess was that the machine had a quota, so the tests were confined to fewer cores and ran in turn. That was wrong: with a quarter of the cores busy, 38% of the demand was still withheld. The cores are slower, not fewer. The partitions now keep all cores, and run in waves.
