# A clock without the hypervisor's steal

## Problem

CI runs on a virtual machine whose hypervisor at times withholds 25 to 70% of the CPU time for tens of minutes, with stalls of 150 to 800 ms. One such run failed 17 tests with late answers, refusals and failovers. The product was right to react: a node that is silent for 120 ms is replaced. But the tests' verdicts then described the host.

## Options

| Option | Result |
|---|---|
| Measure the steal once, and run fewer tests at a time | That was the failed run. Fewer tests do not shorten a stall, and the share changes within a run. |
| Wait for a calm host | Not built. A bad period can outlast the time limit, and begin in the middle of a test. |
| Subtract stalls from each limit, and excuse refusals and failovers near one | Not built. With a stall every few seconds, everything is near one, so nothing is checked. The product would still refuse the sessions that a test needs for its set-up. |
| One clock for tests and product, which omits the withheld time | Chosen. No check changes, and the product meets the conditions of a calm host. Network emulators know this as time dilation. |

## The clock

`guestclock run` keeps one clock for each check, on that check's cores.

- **Stalls.** A `SCHED_FIFO` thread on each core runs every 5 ms. The clock advances at most 40 ms beyond the last time that all of them ran. The tests' own load cannot delay these threads, so it never stops the clock.
- **Steal.** If `/proc/stat` shows over 10% for the last second, the clock slows by 1.2 times that share.
- **Bounds.** Its mean speed is at least a quarter, so that CI ends in time. Beyond that, tests see the host again.

A build overlay edits three functions of Go's runtime to read it from a mapped file, and `sitecustomize.py` does so for Python. The product's source has no hook, and the last release and etcd get the clock too. The wall clock stays the kernel's, because files' modification times are compared with it. The kernel's own timers, such as TCP's, also stay.

**First attempt: ordinary goroutines as probes,** in a process with real-time priority. The runtime's monitor retook and preempted them, which cost half a core for eight probes, and made up 0.2 s of stalls in 10 s. Probes that are never preempted take 1.5% of each core, and omitted nothing in the same test.

## Results

All figures are measured with an emulator, not on a host with real steal. It spins on each core at the highest real-time priority, in bursts of 6 ms on average and rarely up to 250 ms. About every 8 s it stalls all cores for 150 to 800 ms, and it shows both as steal. In a second mode it only reports 50% of steal, which finds tests that mix clocks. Each row ran once.

| Tests | Withheld | Omitted | Result |
|---|---|---|---|
| The known issues' and fixed bugs' scripts | 52% | 594 of 835 s | Pass |
| Eight acceptance tests, two of the fault suite and two with namespaces, most of which had failed in CI | 52-57% | 67-72% | Pass, after the first fix below |
| The check `vllm` | 43% | 732 of 1,261 s | Pass |
| `TestSingleFaults` with a binary that delays each swap by 3 s | 57% | 72% | Fails with gaps of up to 6 s, as it must. Without that delay, the longest was 144 ms. |
| All packages, the fault suite, the acceptance tests but `TestConfigurations` and `TestLargeLogs`, and the checks `upgrade`, `agents`, `sdk`, `store` and `deploy` | Only reported | 61% | Pass, but for the other two below |

Without the emulator, in a run with at most 1% of steal, the clock omitted 8 of 381 s in one check, 3 of 1,749 s in another, and under 1 s in the rest.

Three tests mixed clocks:

- `TestSlowNode` limited a link by the kernel's clock, so it was not slow for the members. The rate now follows the clock's speed.
- `TestAllReplicasLost` needs a failed record for 5 s, which expires by the wall clock. Its timeout is now 32 s instead of 8 s.
- `hoststall`'s test compared its stopwatch with the command `sleep`.

## Limits

- At over 55% of steal for a whole run, the clock is at its bound, and the run takes 85 to 95 minutes (computed), so it can exceed CI's 90. Stalls then reach the tests again.
- A core that is merely slower, as beside a busy hyperthread, shows no steal. The [reservations](ci-time.md#slack-for-peaks) have to cover that.
