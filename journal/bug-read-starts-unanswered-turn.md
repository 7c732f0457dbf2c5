# Another client's read started a turn that was then billed twice

**Found by** the simulator, with seeds 70052467 and 70066584.

**How it showed.** A conversation's request was billed in two sessions: for a cancelled turn with 0 or 2 tokens, and for the turn that its client received.

**Cause.** The owner failed before it answered the create. While the gateway revoked its permit, another client read the session through the session API, which claimed the turn. A third erased it, so the gateway found no session and ran the request again. A refused request or an abandoned continuation could be started in the same way.

**Fix.** A read of the session API waits for the claim of another API's turn, because it names only the session and so does not show that the request was answered. It cancels a turn that the gateway has declined. A read by response ID still claims at once.

**What remains.** After a second without the turn's gateway, the read still starts the turn. If that gateway then refuses the request or runs it elsewhere, the tokens that the reader received are billed beside the retry.

**Failed attempt.** The read at first cancelled such a turn without a bill. In seed 810118 the gateway had only been cut off, and its client got 200 and a cancelled turn. Waiting instead would pause the reader for the abandon timeout after a gateway's loss of power. The owner cannot tell the two apart. In seed 813118 the read also revived a declined session that was being deleted.

**Second failed attempt.** The read then did wait until the gateway had confirmed or declined the turn, or the turn was abandoned. That passed the test, but paused the reader for over 3 s after a gateway's crash, in seed 1117, one of 4,000. Starting the turn only for a gateway that refuses connections would leave the same pause after a freeze or a cut.

**Why no fix keeps every check.** To the owner, a silent gateway that has told its client looks the same as one that has refused the request. In the first case the turn must not be cancelled or hidden, and its reader must get tokens within 3 s. So the reader gets them in the second case too, and they are either billed beside the retry or free. Tandem bills them: each turn is billed for what some client of the tenant has received.

**Rejected.** Not billing such a turn would give the reader its tokens for nothing. Not repeating the create would give its client an error, and the SDK's retry would be billed beside it.

**Not a fault.** A read does claim a turn of the session API, whose client resumes with exactly that read. If that session is also deleted before its create is answered, the create runs again, as any repetition after a delete does. Each of the two turns is billed for what a client has received of it.

**Cost.** Three bytes in the log for each turn of the other APIs. Such a read can wait for a second.

**Tests.** `TestSessionReadStartsNoUnansweredTurn`, whose second half is expected to fail, and the four seeds in `TestRegressionSeeds`.
