# Deleting a response's session dropped its turn from its conversation

**Found by** a model-run check of 5be62f35. After `tandem sessions delete` or `DELETE /v1/sessions/{id}`, a conversation lacked its last finished response, unless it had been read since.

**Cause.** A response's items move into the conversation only at its next request, and only the delete of a response did that first.

**Fix.** Both deletes read the stored turns' metadata, and settle those conversations. Settling at each response's end was rejected, because it misses background responses and gateways' crashes.

**Cost.** With a store, the delete of a session whose ID has a response's form loads its log once.

**Test.** `TestFinishedResponseOutlivesItsSessionInConversation` in `internal/gateway/openai`.
