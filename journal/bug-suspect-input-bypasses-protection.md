# A suspect input still reached the last engine

**Found by** an independent model-run check of [the earlier fix](bug-suspect-input-stops-last-engine.md).

**How it showed.** One input crashed all three tokenizers of a cluster, and an unrelated stream ended with `session_unavailable`: in 2 of 4 runs with `previous_response_id`, and in 3 of 12 with two simultaneous creates.

**Causes.** After a refused turn, the Responses API sent the input again with its whole history, which has another digest and so was no suspect. And each call knew only its own failures, so it counted an engine that the other call was crashing as working.

**Fix.** A refusal that follows an engine's failure on the input goes to the client. Waiting calls with a suspect input share the nodes that have failed. Such a call waits while every other engine has a suspect input.

**Wrong guess.** The report named the final 400 as the refusal that was sent again. The test still counted four failures after that fix, because the first failure's `no_capacity` was sent again too.

**Rejected.** A 503 instead of the wait would refuse a burst of equal, valid prompts for ten minutes after one engine's crash.

**Regression.** A further check found that the wait starved the turns of one node when 60 sessions kept sending one harmless input that had met a crash: the other nodes always had one. The wait now ends once an engine has rendered the input (`TestRenderedSuspectInputWaitsForNoOtherNode`). The input keeps its count of failures, since it may crash only some engines.

**Cost.** A valid request with `previous_response_id` gets a retryable 503 if its owner's engine fails during its rendering. Before, it started a new session.

**Tests.** `TestRefusedInputIsNotSentAgainWithItsHistory` and `TestConcurrentSuspectInputsSpareLastEngine`. Both fail without the fix. The check's script passed nine of nine runs.
