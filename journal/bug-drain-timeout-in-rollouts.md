# A rolling restart paused streams for minutes

**Found by** an independent model-run check of the docs' caveats.

**Symptom.** Four nodes with 32 contexts of 100,000 tokens restarted in turn, as in the Kubernetes recipe, with blocks, link and `--drain-timeout` scaled down. Three drains timed out, and 25 streams paused for up to 210 s without any crash.

**Cause.** A restarted node is ready long before it has been refilled, so each later drain has to copy every session. At its timeout, it moved the rest to nodes without blocks, and the next drain removed the last copy.

**Fix.** Without `--drain-timeout`, a node's drain continues until no session has moved for 5 minutes. The files in deploy/ no longer set the flag, and allow two hours. The drain itself thus waits for the repair, also in an eviction, which no recipe controls. In one run of the same case without the flag, the drains took 0.5, 37, 103 and 98 s, and the longest pause was 0.1 s.

**Failed attempt.** Progress first extended an explicit `--drain-timeout` too. That broke the check's own script, which relies on the documented deadline. A larger constant would not do either: scaled to 150 sessions a node, those drains take half an hour.

**Cost.** A rollout under load takes as long as its copies.

**Test.** `TestProgressExtendsOnlyDrainWithoutTimeout`.
