# With llama-server, a large union of objects ended with 400

**Found by** a model-run check of the fix that sends the server a superset of a large schema. That fix had caused it.

**Cause.** The model's likeliest token was valid only for the superset. The driver rejected it and sent the same grammar again, so a confident model repeated it eight times.

**Fix.** The next request excludes the rejected tokens, up to 64. The stream restarts without that bias once a token is accepted.

**Cost.** One more request after a rejection.

**Test.** `TestRejectedTokenIsExcludedOnlyAtItsPosition`.
