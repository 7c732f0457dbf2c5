# A single sequence stopped without an error

**Found by** reading the code, in an independent model-run check. The simulator then reproduced both cases.

**How it showed.** An engine stopped serving one sequence, and went on with the others. Its stream got only keep-alives, indefinitely. The same happened to a turn that waited because the open sequences had outgrown the engine's cache.

**Cause.** Any event of any sequence restarted the engine's only timeout.

**Fix.** Each sequence has its own timeout. One that expires counts as a failure of that turn, which continues on another node. If the engine does not close the sequence either, it is restarted. While the open sequences exceed the cache that the engine reports, a waiting one has not failed. Its owner counts as blocked instead, so its readers get `session_unavailable`.

Three rules keep a slow engine from counting as stuck. The others must have been [served twice](bug-slow-step-fails-engine.md) each meanwhile. A sequence without a token does not count the time of other prefills. And the timeout is multiplied by the number of such sequences, which may share the bandwidth for their imports.

**Rejected.** Time slices for the cache, as for slots, would import contexts of gigabytes although shared prefixes might fit.

**Cost.** An engine that does not report its cache must send `progress` for a sequence that waits for it. A sequence that is stuck before its first token stays undetected while the engine prefills without a break.

**Tests.** `TestStuckSequenceContinuesElsewhere` and `TestTurnBeyondEngineCacheIsReported` in the simulator. Neither case has run on vLLM.
