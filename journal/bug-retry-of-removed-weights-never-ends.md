# The retry of a response could get 503 for as long as its session lasted

**Found by** an independent model-run review of the fix for [joined retries](bug-joined-retry-gets-final-error.md).

**How it showed.** Only in a unit test. A stored response with an idempotency key ends because its weights are gone, and a client of the session API starts a later turn before the session fails, which takes about a second at most. Each retry of the response then got a retryable error.

**Cause.** That error promises a new turn, but only a failed session passes its key on, and a session with a later turn does not fail.

**Fix.** If the session has an event after that turn, the retry gets 410 `restore_failed`.

**Cost.** None.

**Test.** `TestKeyedTurnOfRemovedEngineIsRetryableOnlyWithoutLaterTurn`.
