# A retried input waited for another turn's token rate

**Found by** the simulator, in seeds 700051827 and 700126819.

**How it showed.** An engine failed while it tokenized an input. The retry got no answer for about 3 s with `--token-rate 10`, and would wait 32 s with a rate of 1.

**Cause.** Such an input is not tokenized while the engine runs a turn that has just failed elsewhere, so that a second failure has only one suspect. That turn is a suspect for 32 tokens, which it generated at the paced rate.

**Fix.** While an input waits, those turns generate their 32 tokens at the engine's speed, as they already do for a turn that waits for its isolation.

**Cost.** Such a turn's client gets up to 32 tokens early.

**What remains.** The input still waits for the engine's own time for those tokens, and for a turn that its reader or its buddy holds back.

**Tests.** `TestSuspectInputDoesNotWaitForPacedTurn`, and the seeds in `TestRegressionSeeds`.
