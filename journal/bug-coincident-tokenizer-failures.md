# Two unrelated engine faults gave a valid input a 400

**Found by** the simulator, in seed 11631.

**How it showed.** A request reached an engine that was already failing. The next engine to render it passed the trivial input, and began to fail in the millisecond before the request's own. The request got `invalid_request`, and its gateway refused that input for ten minutes.

**Cause.** Only one of the two failures was evidence. The first is that of any request that meets a broken engine, so a single coincidence decided.

**Fix.** An input is refused after two failures that each followed a successful trivial input. With the first, those are three, as for `restore_failed`.

**No count is a proof.** An engine that is killed during a call looks exactly like one that the call has crashed. Three separate faults, two of them within one rendering each, still give the 400.

**Rejected.**

- A retryable error is never wrong. But each gateway has its own list of such inputs, so every retry through a load balancer would crash more engines, and the Go client retries for a minute.
- A second trivial input after the failure would have cleared this seed. It also fails after a crash that the input has caused.

**Cost.** An input that crashes tokenizers restarts three engines instead of two. In a cluster of three nodes, that [was all of them](bug-suspect-input-stops-last-engine.md). Beside 80 streams on eight nodes, three runs restarted 3, 5 and 6 engines, and two earlier ones 4. We infer that the further failures did not count because a turn had just failed over to that engine.

**Test.** `TestTwoCoincidentCrashesRefuseNoInput`. `TestRepeatedInputCrashesThreeTokenizers` bounds the cost.

## Later: a retryable error after all

A 400 after three coincidences was still a wrong answer. The refusal is now 503 `session_unavailable`, also for an input whose turn has failed engines. The objection above is met by headers. `Retry-After` is the rest of the ten minutes, beyond which Tandem's client does not wait, and `X-Should-Retry: false` stops OpenAI's and Anthropic's SDKs. A client that ignores both can restart three engines through each gateway, as it could by repeating a request after a 400. `TestInputSucceedsAfterThreeCoincidentCrashes` replaces the expected failure.
