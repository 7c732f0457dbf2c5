# A session expired while its next turn waited

**Found by** an independent, model-run check of the core.

**How it showed.** With `idle-timeout=10s`, a turn arrived after 6 s, waited for a slot, and got the final 404 at the timeout.

**Cause.** Only a turn that started counted as use.

**Fix.** An owner restarts the timeout when it refuses a turn for lack of capacity or of the store. If a stored session's restore is refused for capacity in the second half of its timeout, the gateway restarts it in the store.

**Cost.** One write for such a stored session.

**Test.** `TestWaitingTurnKeepsItsSession`.
