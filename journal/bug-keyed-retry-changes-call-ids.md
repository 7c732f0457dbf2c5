# A keyed retry got other tool-call IDs once an image's URL had expired

**Found by** a model-run check of the change that [turns such an image into a note](bug-history-image-refuses-later-requests.md). The retry had the first turn's text, but other IDs, so a client could run a tool twice.

**Cause.** Each gateway derived the IDs from its own prompt, which had the note in place of the image.

**Fix.** A keyed turn saves the hash of its input, as a response already did, and a retry uses that. So a later change of the gateway's prompt cannot change the IDs either.

**Cost.** Nine bytes in each keyed turn. A gateway of 5be62f35 neither saves nor reads the hash.

**Test.** `TestKeyedRetryKeepsCallIDsAfterImageExpires` in `internal/gateway/openai`.
