# Three killed engines ended a valid session, or blocked its prompt

**Found by** a model-run check that sent SIGKILL to the owner's engine three times during one prefill.

**How it showed.** The stored session was failed for good. If the turn was its first, the gateway refused the prompt for ten minutes.

**Cause.** Three failures were taken as proof against the input, and the session API ended the session with the turn.

**Fix.** Only the turn ends, and its error names the event after which the next can start. A session of the compatible APIs whose only turn fails still ends, because that passes its idempotency key on. If a failure was SIGKILL, SIGTERM or that of an upstream server, the gateway refuses the input only after a second failed turn.

**Rejected.** Not counting kills at all: an input can exhaust the memory, and would then restart engines forever.

**Cost.** Such an input can restart engines in two turns instead of one, and a session's later turns can repeat an input that is still in its context. A failover waits up to 50 ms for the exit status. A process that exits by itself because its child was killed still counts as a crash.

**Tests.** `TestStoredSessionOutlastsTurnThatFailedInTheEngines`, `TestKilledEnginesRefuseOnlyTheThirdAttempt` and `TestPoisonInput`.
