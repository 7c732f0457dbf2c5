# A request with an idempotency key was billed for an error

**Found by** an independent model-run review of the billing fixes. No release had it.

**How it showed.** A request with a key and without a stream got only an error, and its turn was billed although no retry could get it: after `restore_failed`, after the last node with its weights was replaced, and after a `session_unavailable` that the session's loss followed. The retry then ran and was billed too.

**Cause.** The gateway retracted such a turn only for `session_lost` and `protection_lost`. For other errors it assumed that a retry would get the turn, which it cannot know at that time.

**Fix.** The request that started the turn retracts it after any fault, as one without a key does. A later request that gets the turn's done event writes a `replayed` record, whose `shared` revokes the retraction. That includes reads of the stored response and of the session. The record has no tokens, so it bills nothing again if the logs no longer reach back to the turn.

**Rejected.** The gateway could poll the turn and retract it once the session fails. It may exit first, and a retry [deletes the failed record](bug-retry-hides-loss.md).

**Elsewhere.** A retry that [joined the turn](bug-joined-requests-billed.md) and got an error too needed another fix.

**Cost.** One log line for each later read of a turn with a key, including one through `previous_response_id`.

**Tests.** `TestKeyedTurnIsBilledOnlyIfReceived`, `TestKeyedTurnThatFailsEnginesIsRetracted` and `TestKeyedTurnOfRemovedEngineIsNotBilled`.
