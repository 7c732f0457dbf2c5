# Tokens that never reached the client were billed

**Found by** `TestRequestsRaceDoubleFaults`, in one of 25 runs.

**How it showed.** A client received 1 token and `session_lost`, and was billed 2. A slow client could be billed for a whole turn of which it had read a part. A request without a stream got only an error, and was billed in full.

**Cause.** An owner writes its record when the done event commits, before the last events have arrived. The highest count of a turn won, because the logs could not tell a lost tail from one that another client had read.

**Fix.** A gateway marks its record as `interrupted` if the stream cannot be resumed, which is so after the session's loss, and after `session_unavailable` for a request that stores nothing. That count wins. Records are marked as `shared` if the turn had another reader: a node's if it has accepted two calls for the turn, and a gateway's if its call has ended otherwise. The highest count then wins as before, which includes the tokens that followed a client's disconnect. A request without a stream is retracted when its session is lost.

**Rejected.** A record from each gateway that delivers a done event would be exact with any number of readers, but doubles the lines of every turn. Letting the interrupted count always win would not bill a reader that has finished.

**Limits.** Two readers that both lose the tail are billed for it. A replay that starts after the turn has ended leaves no record, so it does not raise the count of a slower reader that is then interrupted, unless the turn has an idempotency key. `TestTwoReadersAreBilledWhatTheyReceived` shows both limits, and is expected to fail. Only the rejected record of each delivery would remove them.

**Cost.** Programs that merge records themselves must learn the two fields, or they bill as before.

**Tests.** `TestTokensInTransitAreNotBilled` in the gateway, and `TestInterruptedStreamLimitsTheBill`. The first replaces a test in the simulator, which has no gateway's records.
