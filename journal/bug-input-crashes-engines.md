# One input crashed many engines and ended other sessions

Independent model-run checks of the engines and of the documented caveats found three variants.

**A crash in the tokenizer.** The node answered `no_capacity`, so the gateway tried eight nodes and then asked the client to retry. An 8 MB prompt did this to the Python example, whose heartbeats stopped. The node now tells the gateway of the failure. The next node renders the input directly after a trivial one, and beside no other suspect. A second failure gives a 400, which the gateway repeats for ten minutes. One failure is not enough: the engine may have been killed for another reason. [Nor were two](bug-coincident-tokenizer-failures.md). The example checks the size first.

**A crash counted against every open sequence.** Under repeated crashes, up to 33 of 80 innocent sessions ended with `restore_failed`. A turn is now on probation for 32 tokens after its start and after each failure. A crash ends it only if no other turn was on probation and no input was being rendered. Otherwise it runs once more, beside no other turn on probation.

**A crash at the sixth token was never stopped,** because each token reset the count. Failures within one probation now add up, and the fifth counts like the third in a row.

The first version of the isolation kept the token rate. At 10 tokens a second each isolated turn took 3.2 s, and the simulator reported a long pause. Probations now run at the engine's speed while a turn waits for them. Keeping the suspect on its emptied node until the engine had restarted was rejected: a model can load for minutes, so the client would get a retryable error first.

An independent model-run check of the fix found two regressions with an input that blocks a process. On a busy node some request was always being rendered, so no failure was ever conclusive: one input restarted 24 engines. Renderings now excuse only four failures. And a valid request that moved together with the input was blamed for its second failure. A suspect request now waits for failed turns to pass their probation, and is not blamed if one starts beside it.

The cost: an input that crashes an engine during prefill restarts four engines on a busy cluster, where it restarted three. New turns on a node wait for an isolated turn's prefill and 32 steps.

**A client that repeated such a request each second** paused all streams of eight nodes for 47 s, because each request restarted two to seven engines. A node now tells a turn's gateways when an engine fails during its probation. They hold back requests with the same tenant, input and seed until that turn has passed or ended, and refuse them for ten minutes if it gets `restore_failed`. Twenty repetitions then restarted 4 engines, and no stream paused for over 0.7 s. Refusing only after the final error would have let several copies start during the first one's attempts. The cost is one hash of each request's input, and a new optional field in the node's message.

Two cases remain, each with a test that is expected to fail.

- **A client varies the input** (`inputs_keep_crashing_engines`). Twenty requests restarted 70 engines and paused streams for 53 s. An input's first crash cannot be foreseen, so only a limit on the sender helps. Refusing the tenant, or confining its new turns to one node, would let one user lock out all who share its key, and everybody on a cluster without keys.
- **An input crashes each engine after over 32 tokens** (`TestInputThatCrashesEnginesLateIsStopped`). It runs to its end, at the cost of one restart for each such stretch. Counting all of a turn's failures would end innocent turns, which move together with it. A probation that grows with each failure would make new turns and failovers wait for thousands of isolated tokens. A sound proof needs the turn to run alone on a node that is withheld from the cluster. None of these was built.

The simulator had accepted any `restore_failed` after three engine faults anywhere. It now also requires that the session itself ran on an engine with an injected fault.

Tests: `TestRepeatedInputCrashesThreeTokenizers`, `TestOnlyInputsThatCrashEnginesFail`, `TestSuspectIsNotBlamedForTheCrashOfAnother`, `TestRepeatedTurnCrashesEnginesOnce` and the example's `test_oversized_prompt_is_refused`.
