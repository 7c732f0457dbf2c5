# A known issue's script starved its own scenario

**Found by** CI, where `drain_under_cpu_shortage` failed with 342 finished streams beside its expected pauses.

**How it showed.** The script took 279 s, and 82 s in a passing run. Its 600 creates, 10 ms apart, took so long that the first streams reached `max_tokens`.

**Cause.** The harness read each stream in a thread of its own. 600 threads that wake 40 times a second contend for Python's interpreter lock, so the main thread rarely ran. The delay could also count as a stream's pause.

**Fix.** One thread reads all streams with `asyncio`. In 20 runs on two cores, the script took 27-32 s and showed only its bug. Its workload, limits and tolerated violation are unchanged.

**Cost.** None for the product.

**Test.** `TestKnownIssues/drain_under_cpu_shortage`.
