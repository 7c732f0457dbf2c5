# An engine that restarted with a slightly larger cache was refused forever

**Found by** model-run checks, with a windowed model and with a sleeping llama-server.

**Cause.** The number of sequences follows from the measured cache, but had to stay equal. The node logged only the first of consecutive failures, so the reason was hidden. A llama-server that was waking up probably returned wrong token texts, whose fingerprint the node kept.

**Fix.** The number of sequences may differ together with the cache. A failed start is logged every 10 s. The vocabulary is read twice, and must be equal.

**Cost.** Reading llama-server's vocabulary takes twice as long. The sleeping server's race showed in one of nine starts, and has not been reproduced since.

**Test.** `TestOnlyMeasuredLimitsMayChange`.
