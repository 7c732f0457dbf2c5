# A drained node was logged as suspected

**Found by** the simulator, with seeds 20107507 and 20250377.

**How it showed.** A node logged `peer suspected` for one that had drained and exited.

**Cause.** Its membership was a moment old, so it first turned to the drained node just after that node's exit, and never heard of the drain. The exit of a node that has never answered was already no news if it refused connections. But a node that has left the membership may not be dialed at all, and then only times out.

**Fix.** Such a node is not reported either if it has no registration. It is still reported if it protects a session.

**Wrong guess.** We first thought that an unused node exits before its announcement arrives, and delayed its exit by 100 ms. Both seeds passed because their runs had shifted, and seed 2583 then failed in the same way. The silence had begun after the exit in all three.

**Cost.** None.

**What remains.** In seed 20250377 the exited node had been selected as a standby, so it is still reported. That run has since shifted, and stays in `TestRareSeeds`.

**Test.** Seed 20107507 in `TestRegressionSeeds`.
