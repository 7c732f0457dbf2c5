# A small input that renders slowly never succeeds

**Open.** Found by a review of the timeouts, and confirmed with an engine that delays one prompt. No real engine is known to take that long for under 64 KiB, but the compilation of a large schema might.

**How it shows.** A render of 9 s gets 503 `session_unavailable` at every attempt.

**Cause.** A node allows a render 30 s. A gateway allows an unanswered request 7.5 s, or a minute if its input has 64 KiB, and then cancels the render.

**Options, none built.**

- A longer timeout for all requests would delay every refusal of a session without a working owner.
- The node could report that it still renders. But the gateway's cancel is also what starts the probe of a hung tokenizer, so each request on such a node would wait 30 s. A report after a successful probe avoids that only for tokenizers that run two calls at once.

**Test.** `TestSmallInputWithSlowRenderSucceeds`, expected to fail.
