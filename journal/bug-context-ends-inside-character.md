# A context that ended inside a character gave 400

**Found by** a model-run check that compared Tandem with the stock server.

**Cause.** llama-server streams no token of an incomplete character. The driver asked for 16 more tokens to complete it, for which a full context has no room.

**Fix.** The driver fetches the last tokens with an unstreamed request, which returns them all. It replaces the request for more tokens, at the same cost.

**Test.** `TestContextMayEndInsideACharacter`.
