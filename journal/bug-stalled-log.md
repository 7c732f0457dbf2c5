# A stalled log blocked signals, and filled the memory

**Found by** an independent model-run check of the operator's tools. The unbounded queue was known from [usage-records.md](usage-records.md).

**Symptom.** A node whose standard error was a full pipe ignored two SIGTERMs, and once never registered again.

**Cause.** Only session events went through a queue. The signal handler, the drain and the registration wrote their lines directly. Usage records must not be dropped, and nothing stopped new ones.

**Fix.** Every member's logger writes through `logging.Writer`. It waits up to 20 ms for a line, so a crash normally loses none. After that it waits for no line until the log has caught up, and drops what exceeds 1 MiB. Usage records bypass it. A node with 50,000 unwritten records refuses new turns with `no_capacity`. A gateway writes records only for failed sessions, and its queue has no such limit.

**Cost.** A goroutine switch for each line.

**Tests.** `TestNodeWithStalledLogRegistersAndDrains`, `TestStalledLogBlocksOnceAndKeepsBlockingRecords`, `TestFullUsageQueueRefusesTurnsUntilLogRecovers`.
