# A test asked for the status before its restored coordinator had started

**Found by** a run of the command tests on a loaded machine.

**How it showed.** `TestLossAndRestoreOfDirectory` failed once. With 20 copies on three cores, 13 failed, all because `tandem status` exited with 1.

**Cause.** The test started the restored coordinator's process, and at once required `tandem status` to succeed. The coordinator was not yet listening, so the command was right.

**Fix.** The test first waits until the coordinator is ready. Its assertions are unchanged. It then passed 40 of 40 runs under that load. The message of the first failure was not kept, so it may have had another cause.
