# The time of CI

## Problem

CI took 42 minutes on 32 cores, in seven serial phases, and `go test ./...` took 16 minutes on two. The goals were 15 and 3 minutes, with every check, seed and fault.

## Checks that could not fail

More tests side by side mean more contention, so these gaps were closed first.

| Gap | Change | What it had hidden |
|---|---|---|
| A known pause ended its simulation at 3 s. | The pause is recorded and bounded, and the run continues. | Streams ended with `session_unavailable` behind a lossy rack and on a saturated gateway. One run rebuilt blocks, and one drain timed out. |
| A deterministic test could be intermittent. | Each seed states its outcome. | Nine seeds no longer failed. |
| A script accepted any pause and any number of errors. | Each has limits, also on errors. | In three scripts, streams stop for as long as the trigger lasts: 11, 18 and 56 s. Their bound is only the script's length. |
| A host stall excused any number of refusals and failovers. | One stall in a scenario is an excuse. | Nothing: two runs of all acceptance scenarios needed no excuse. |

## Where the time goes

Measured in one run from a fresh clone, on 32 virtual cores of an AMD EPYC with warm caches. The hypervisor withheld about 3% of the CPU time. The run took 1,148 s. Three checks failed in it, none of them early.

| Checks | Cores | Wall, s | CPU, s |
|---|---|---|---|
| Compilation, linters, simulator and mutants, before all others | 32 | 186 | 3,290 |
| Acceptance | 17 | 962 | 10,140 |
| Race detector, namespaces and dashboard | 5 | 429, 191, 108 | 2,070 |
| Fault suite, known issues, Python engine and upgrade | 4 | 201, 276, 143, 124 | 1,470 |
| vLLM, llama.cpp, `go test ./...` on two of the cores, and SDKs | 3 | 366, 235, 144, 47 | 1,040 |
| Packages, agents and deployment | 3 | 377, 211, 136 | 1,000 |

**The goal of 15 minutes is missed by four.** The checks on real time need 15,700 CPU-seconds. To end within 12 minutes, they would have to keep the machine 68% busy throughout, instead of 51%, while a wait of 120 ms for a CPU causes a failover. Acceptance has two thirds of that work, and ends 170 s after the other partitions. With 15 cores it took 1,124 s.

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

For about 35 minutes, the hypervisor withheld half of the machine's CPU time. Tests of pauses then failed, and every check took about twice as long. The compute phase now measures that share, and the tests on real time reduce their concurrency by it. A change after that phase is not noticed, but the table of times shows each check's share.

The first guess was that the machine had a quota, so the tests were confined to fewer cores and ran in turn. That was wrong: with a quarter of the cores busy, 38% of the demand was still withheld. The cores are slower, not fewer. The partitions now keep all cores, and run in waves. When that schedule met real steal, 17 tests failed. A [clock without steal](guest-clock.md) has replaced it.

## A run with cold caches

A run at 6cf873d without the caches of Go, vLLM and the model found three intermittent failures:

- `protection_lost` took 7.35 s, and lost the race with the gateway's timeout of 7.5 s. A lone survivor began to ping the nodes that had left earlier only after its search had timed out, and then needed 5 s of their refusals. It now pings them from the search's first failure.
- `TestClusterLifecycle` read the manifest of a killed launcher just after the next one had taken the lock. The launcher now deletes that file first.
- Four nodes of the Python example downloaded the model at once, and one download failed. The test now downloads it first.

## Slack for peaks

A run without steal, but beside compilers and simulations at idle priority, failed nine acceptance scenarios. One had a wrong check. The others had late answers, failovers after stalls, and above all refusals for lack of CPU, whose [rule](overload.md) was too eager. Each scenario reserved only its mean, and the heavy ones queue last, so they ran together: two of them kept five cores 60 to 100% busy, including some work at idle priority.

| Change | Effect |
|---|---|
| A scenario with a mean above one core reserves 1.5 times that | Too much. On 14 cores, which were 41% busy, no scenario failed, but 11 tests had not ended at the timeout of 29 minutes. The estimate had been 1,350 s on 17. |
| That factor only from a mean of three cores, and for `TestLargeLogs` | Chosen, with 18 of 32 cores for the acceptance tests. On 15 they passed in 1,086 s, without a stall as an excuse. On a slow guest clock the factor falls to 1. |
| A test with two clusters reserves once | `TestResponseChains` had held a third of the cores idle for 21 minutes, while its second cluster waited behind all other scenarios. |
| Clusters start 250 ms apart | Seventeen had started at once. Not measured alone. |
| The samples of the run queues keep their files open | Opening them was 31% of the test process's CPU time. |
| vLLM's build has normal priority until the compute phase ends | At idle priority it had overlapped the tests on real time for 250 s. |
| A clock that also slows when the tests saturate their own cores | Not built. It would relax the limits on a calm host, and hide a product that needs more CPU. |

## Twice the mean

Three whole runs had passed without a stall as an excuse. Two runs with less CPU showed what fails first: one beside a load of 180, and one on 8 cores, booked as 10, while all other cores were busy. They failed 8 and 2 scenarios, all in `TestConfigurations`, and nine of the ten with a late status. A lack of CPU for 300 ms makes a gateway withhold creates for up to 2 s, which leaves little of the 3 s.

| Finding | Change |
|---|---|
| Sampled each second, the largest scenarios average 4.5 cores, take 8 in a tenth of the seconds, and peak at 11. Two of them ran side by side on 18. | Each scenario above one core reserves twice its mean. From the measured durations, a run on 18 cores takes 1,420 s instead of 900 s (computed). |
| The late creates of `one_buddy` reused a deleted session's ID. The store router repeats such a create, and each round could wait 2 s for CPU. | A product bug: the second round no longer waits (`TestRepeatedCreateDoesNotWaitForCPUAgain`). |
| At the end of `agents`, 90 deletes a second each emptied their session's objects, and took up to 4 s. With free cores they take under 0.8 s. | The scenario reserves more. Open: each such write lists the store's shared staging directory, which we suspect, but did not profile. |
| A killed node "exited" after 36 s. The machine reuses a PID about every 100 s, so the wait had probably watched another test's thread. After 2 minutes it would have failed. | Signals and waits use process handles. |
| The proxies of `TestPartitions` read `/proc/net/tcp` for each connection, which took up to 0.5 s of CPU with 50,000 closed connections. That scenario has 0.6 s to spare. | They ask the kernel for the one socket. |
