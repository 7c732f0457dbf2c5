# A refused request had billed turns

**Found by** an independent model-run check of 5be62f35.

**How it showed.** A keyed response whose conversation was deleted while it waited got 404, and was generated, stored and billed. A request with `n` got 429 after its first choice was billed. The finished choices and the summary of a failed request stayed billed.

**Cause.** A keyed turn stayed for its retry even after a final error. A choice gave up its stream before the next one took it. Each turn was billed by itself.

**Fix.** The [bills are deferred](deferred-bills.md) until the response has joined its conversation, or until the whole result is ready. A final error erases a keyed turn too. Each choice reserves its stream for a later one.

**Tests.** `TestResponseOfDeletedConversationIsFree`, `TestChoicesKeepTheirStream`, `TestFinishedChoicesOfFailedRequestAreFree` and `TestEarlyChoicesOfLongRequestAreBilled`.
