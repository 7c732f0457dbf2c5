# The key of an abandoned turn got a final error until it expired

**Found by** an independent model-run check of the clients.

**How it showed.** A completion with an idempotency key and without a stream got 503 while its gateway was cut off. Its retry came after `--abandon-timeout`, and got 410 `cancelled`, as did every further one. An unstored response got 200 with a cancelled part of its output.

**Cause.** Only a request that was still waiting freed the key of an [abandoned turn](bug-abandoned-keyed-turn-billed.md). A later retry replayed it.

**Fix.** The owner's reply states that the turn was cancelled for lack of a reader. A retry without a stream then deletes its session, bound to its UID, and starts a new turn. A waiting request only answers 503, so that this logic exists once.

**Wrong guess.** This stayed open because the retry cannot tell whether the first client got an error or disconnected. It need not tell: a request that gets an error retracts its turn itself, and tokens that follow a disconnect are billed.

**Regression.** In the first version the retry also retracted the old turn, so that a key would be billed once. An independent model-run check of this fix showed that a client could then disconnect and retry without end, and pay only for its last turn. The retry now leaves the bill alone.

**Second regression.** The same check froze the gateway of a retry that had joined an unstored response. After a further retry had deleted the session, it got 404 `session_deleted`, because its read did not state that the turn is unstored. It now does, and gets 503 like the first request. The test is `joined_retry_gets_404` in `TestFixedIssues`. It failed once in 20 runs on starved cores, with an aborted body. Its request lasted 17 s, and after 20 s a gateway sends the status 200 and can report an error only in that way. The script now waits for each step, takes half as long, and reads the error from such a body too.

**Not changed.** A stream's client has the tokens, and a stored response stays readable, so their keys keep the cancelled turn.

**Cost.** A client that disconnects, or whose gateway crashes, and that retries only after the timeout pays for both turns. Replies about such a turn have one more field, which older members ignore.

**Tests.** `TestKeyOfAbandonedTurnStartsNewTurn`, `TestRetryCompletesBillOfDisconnectedRequest` and `TestKeyKeepsAbandonedStream`.
