# Another client's read started a turn that was then billed twice

**Found by** the simulator, with seeds 70052467 and 70066584.

**How it showed.** A conversation's request was billed in two sessions: for a cancelled turn with 0 or 2 tokens, and for the turn that its client received.

**Cause.** The owner failed before it answered the create. While the gateway revoked its permit, another client read the session through the session API, which claimed the turn. A third erased it, so the gateway found no session and ran the request again. A refused request or an abandoned continuation could be started in the same way.

**Fix.** A read of the session API does not claim a turn of another API, because it names only the session and so does not show that the request was answered. It is repeated until the turn's gateway has confirmed the turn. After a second without that gateway, it cancels the turn without a bill, so that it does not wait for the abandon timeout. A read by response ID still claims.

**Rejected.** Not billing such a turn would give the reader its tokens for nothing. Not repeating the create would give its client an error, and the SDK's retry would be billed beside it.

**Not a fault.** A read does claim a turn of the session API, whose client resumes with exactly that read. If that session is also deleted before its create is answered, the create runs again, as any repetition after a delete does. Each of the two turns is billed for what a client has received of it.

**Cost.** Three bytes in the log for each turn of the other APIs. A request whose gateway is silent for a second while such a reader waits gets a retryable error.

**Tests.** `TestSessionReadStartsNoUnansweredTurn`, and both seeds in `TestRegressionSeeds`.
