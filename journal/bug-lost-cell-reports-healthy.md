# The status was healthy after a lost cell's streams had failed

**Found by** an independent model-run check of the operator's tools.

**How it showed.** `tandem cell remove --lost` ended 8 streams with `session_lost`. `tandem status` then said `healthy`, and counted no failure.

**Cause.** Whoever marks a session as failed counts it. Nobody can mark those of a cell whose etcd is gone.

**Fix.** The list of cells that removes such a cell names it as lost, and each gateway counts the sessions whose streams it ends for it.

**Rejected.** Counting at every removal would count some sessions twice after `--force`, which stores its own count.

**What remains.** Sessions without a stream are not counted, because no list of them is left. One that streams through two gateways counts twice.

**Test.** `TestCellRemovalEndsStreams/--lost` fails without the fix.
