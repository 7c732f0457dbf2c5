# An input that hung tokenizers got no header for 90 s

**Found by** an independent model-run check of the fix for [slow renderings](bug-slow-render.md).

**How it showed.** The 400 came after 90 s. nginx waits 60 s for a header by default.

**Cause.** Each `RenderProgress` restarts the call's timeout, so one request waited for the 30 s of three nodes in a row.

**Fix.** If a rendering fails 7.5 s or more after the call's first `RenderProgress`, the call ends with a retryable 503. No attempt therefore starts after about 10 s of rendering. The gateway keeps its count of failures, so the third request gets the 400.

**Rejected.** Sending the status 200 early would hide the 400 from the SDKs.

**Cost.** A valid input whose engine fails after 10 s of rendering needs a retry by its client.

**The same mistake in cells.** A request without a session ID or an idempotency key took that 503 for an outage, and tried up to three cells, each for 30 s. The refusal now names the input as its cause, and goes to the client.

**Tests.** `TestHangingInputIsAnsweredAfterOneTimeout` in the simulator, and `TestInputThatHangsTokenizerTriesNoOtherCell`.
