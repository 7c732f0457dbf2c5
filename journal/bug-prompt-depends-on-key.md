# A turn's prompt differed with and without an idempotency key

**Found by** a model-run check of 5be62f35. If a response's input ended with an assistant's message, the next turn had other tokens with a key, and in `/v1/responses/input_tokens`.

**Cause.** The whole history joins that message and the output. A turn that is appended to the session cannot.

**Fix.** A response records that its input ends so, and the next turn then takes the whole history.

**Cost.** That turn reads and sends its history.

**Test.** `TestPromptAfterAssistantInputIsTheSameWithAKey` in `internal/gateway/openai`.
