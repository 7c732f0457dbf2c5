# Cancelling one choice made the others free

**Found by** independent model-run checks of 5be62f35.

**How it showed.** A tenant streamed 32 choices and cancelled the first one's session. It received 5,092 tokens, and 161 were billed.

**Cause.** The first error interrupted the other choices, and each took its interruption for a fault.

**Fix.** One function, `classifyEnding`, decides from the request's first error whether its tenant or a fault has ended it. All turns of the request share that result.

**Test.** `TestCancelledChoiceMakesNoOtherFree`.
