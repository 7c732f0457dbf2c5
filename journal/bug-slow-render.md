# A small input that rendered slowly never succeeded

**Found by** a review of the timeouts, and confirmed with an engine that delays one prompt. No real engine is known to take that long for under 64 KiB, but the compilation of a large schema might.

**How it showed.** A render of 9 s got 503 `session_unavailable` at every attempt.

**Cause.** A node allows a render 30 s. A gateway allowed an unanswered request 7.5 s, or a minute if its input has 64 KiB, and then cancelled the render.

**Fix.** While a render has lasted 2 s, the node renders a trivial input every 2 s. Each success sends `RenderProgress` for the slow calls, which restarts the gateway's timeout. A hung tokenizer sends none, so its requests still end after 7.5 s. A failure of this probe has no other effect, because it may only have waited behind long renders. Gateways of 6a90e0b ignore the message.

**Rejected.** A longer timeout for all requests would delay every refusal of a session without a working owner.

**Cost.** An input on which a working tokenizer hangs holds one of its tenant's render slots for 30 s, on up to three nodes, and then gets a 400, [after two retries](bug-hanging-input-outlasts-proxy.md).

**What remains.** A tokenizer that runs one call at a time cannot be told from a hung one, and keeps the 7.5 s. The Go client abandons a silent attempt after its `SilenceTimeout`, 10 s by default.

**Tests.** `TestSmallInputWithSlowRenderSucceeds` and `TestOnlyWorkingTokenizerReportsProgress`.
