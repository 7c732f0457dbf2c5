# A refused turn restarted a stored session's idle timeout

**Found by** an independent, model-run check of the core.

**How it showed.** With `idle-timeout=10s`, an evicted session got a conflicting create after 7 s, and was still readable after 14 s.

**Cause.** The gateway restores a session before a node checks the request, and the residency's start counted as use.

**Fix.** The restore carries the idle time so far. If nothing uses the session, its eviction stores the sum.

**Rejected.** Starting the node's timers from the old time would evict a session while a large turn is still on its way.

**Cost.** Such a session can stay for one more `--resident-timeout`. If it changes its owner meanwhile, the timeout restarts as before.

**Test.** `TestRefusedTurnDoesNotRestartIdleTimeout`.
