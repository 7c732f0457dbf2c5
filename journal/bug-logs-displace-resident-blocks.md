# Logs that displaced blocks added to a node's resident memory

**Found by** an independent model-run check of the core.

**How it showed.** Idle blocks filled `--memory=2GiB`. Then 140 sessions a second started with one cached prompt, while other turns ran. The node grew to 1.33 times `--memory`, the limit of the Kubernetes manifest.

**Cause.** Logs are on the heap, and evict blocks from the store. While a turn ran, the store returned only 8 MiB a second to the operating system, however fast the logs grew.

**Fix.** While the store has used more than the logs leave it, it also returns as much as they have grown. With `--memory=1GiB`, the peak fell from 1.30 to 1.23 times, in one run each. An evicted block still stays resident for 4-8 s.

**Cost.** More `madvise` calls beside running turns, on a full node whose logs grow.

**Test.** `TestBusyNodeReturnsTheBlocksThatLogsDisplace`.
