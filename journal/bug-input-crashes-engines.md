# One input crashed many engines and ended other sessions

Independent model-run checks of the engines and of the documented caveats found three variants.

**A crash in the tokenizer.** The node answered `no_capacity`, so the gateway tried eight nodes and then asked the client to retry. An 8 MB prompt did this to the Python example, whose heartbeats stopped. The node now tells the gateway of the failure. The next node renders the input directly after a trivial one, and beside no other suspect. A second failure gives a 400, which the gateway repeats for ten minutes. One failure is not enough: the engine may have been killed for another reason. The example checks the size first.

**A crash counted against every open sequence.** Under repeated crashes, up to 33 of 80 innocent sessions ended with `restore_failed`. A turn is now on probation for 32 tokens after its start and after each failure. A crash ends it only if no other turn was on probation and no input was being rendered. Otherwise it runs once more, beside no other turn on probation.

**A crash at the sixth token was never stopped,** because each token reset the count. Failures within one probation now add up, and the fifth counts like the third in a row.

The first version of the isolation kept the token rate. At 10 tokens a second each isolated turn took 3.2 s, and the simulator reported a long pause. Probations now run at the engine's speed while a turn waits for them. Keeping the suspect on its emptied node until the engine had restarted was rejected: a model can load for minutes, so the client would get a retryable error first.

An independent model-run check of the fix found two regressions with an input that blocks a process. On a busy node some request was always being rendered, so no failure was ever conclusive: one input restarted 24 engines. Renderings now excuse only four failures. And a valid request that moved together with the input was blamed for its second failure. A suspect request now waits for failed turns to pass their probation, and is not blamed if one starts beside it.

The cost: an input that crashes an engine during prefill restarts four engines on a busy cluster, where it restarted three. New turns on a node wait for an isolated turn's prefill and 32 steps.

What remains: each request with such an input restarts two to seven engines. A client that ignores the final error and sends one each second paused all streams of eight nodes for 47 s, although none ended. Refusing equal inputs, as for the tokenizer, would not stop a client that varies them. Refusing the whole tenant would, but one user could then lock out all who share its key. Neither was built.

The simulator had accepted any `restore_failed` after three engine faults anywhere. It now also requires that the session itself ran on an engine with an injected fault.

Tests: `TestRepeatedInputCrashesTwoTokenizers`, `TestOnlyInputsThatCrashEnginesFail`, `TestSuspectIsNotBlamedForTheCrashOfAnother` and the example's `test_oversized_prompt_is_refused`.
