# The key of an abandoned turn got a final error until it expired

**Found by** an independent model-run check of the clients.

**How it showed.** A completion with an idempotency key and without a stream got 503 while its gateway was cut off. Its retry came after `--abandon-timeout`, and got 410 `cancelled`, as did every further one. An unstored response got 200 with a cancelled part of its output.

**Cause.** Only a request that was still waiting freed the key of an [abandoned turn](bug-abandoned-keyed-turn-billed.md). A later retry replayed it.

**Fix.** The owner's reply states that the turn was cancelled for lack of a reader. A retry without a stream then retracts that turn, deletes its session, bound to its UID, and starts a new turn. A waiting request only answers 503, so that this logic exists once.

**Wrong guess.** This stayed open because the retry cannot tell whether the first client got an error or disconnected, and a new turn would be billed beside the first. It need not tell: the same key has the same body, so no request with it had a stream or received a token. The retry therefore always retracts. A read through the session API keeps the turn billed, as after any retraction. So does the record that a gateway writes if it loses contact with the turn after its client has disconnected.

**Not changed.** A stream's client has the tokens, and a stored response stays readable, so their keys keep the cancelled turn.

**Cost.** The operator pays for the abandoned turn of a client that disconnected and then retried. Replies about such a turn have one more field, which older members ignore.

**Tests.** `TestKeyOfAbandonedTurnStartsNewTurn` and `TestKeyKeepsAbandonedStream`.
