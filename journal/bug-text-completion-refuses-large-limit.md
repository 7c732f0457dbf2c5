# A text completion refused a token limit beyond the context

**Found by** an independent model-run check of the clients.

**How it showed.** `/v1/completions` answered 400 `context_length_exceeded` if the prompt and `max_tokens` exceeded the context, although the model ends its turns itself. The documentation allows that.

**Cause.** Only a conversation's limit counted as an upper bound. A node could not tell a text completion from a turn of the session API, whose limit must fit.

**Fix.** The request now identifies a text completion by its [reasoning tags](bug-text-completion-drops-reasoning.md), and its limit is treated as a chat's.

**Cost.** As for a chat, a node reserves memory only for the next tokens of such a turn. An older node still refuses it.

**Test.** `TestTokenLimitOfTextCompletionMayExceedContext`.
