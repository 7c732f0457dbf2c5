# A conversation dropped a response that was unreadable once

**Found by** a model-run check of 5be62f35. While an object of a conversation's last response was missing, a read of the conversation returned 200 without that turn, and stored the result.

**Cause.** Every error that was not retryable, including `store_corrupt`, counted as the response's failure.

**Fix.** `provesNoOutput` lists what proves that a response has no output: it is absent, lost, or refused by its engine. Any other error fails the request, and names the response.

**Cost.** A damaged response blocks its conversation until it is restored or deleted.

**Test.** `TestUnreadableResponseStaysInItsConversation` in `internal/gateway/openai`.
