# A keyed retry got 404 once its conversation was deleted

**Found by** a model-run check of 5be62f35. The retry of a stored response got 404, although the response was readable.

**Cause.** A retry joins the conversation in case its first request had not, and returned every error of that.

**Fix.** The retry ignores the conversation's absence.

**Cost.** None.

**Test.** `TestKeyedRetryOutlivesConversation` in `internal/gateway/openai`.
