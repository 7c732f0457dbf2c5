# Tokens that never reached the client were billed

**Found by** `TestRequestsRaceDoubleFaults`, in one of 25 runs.

**How it showed.** A client received 1 token and `session_lost`, and was billed 2. A slow client could be billed for a whole turn of which it had read a part. A request without a stream got only an error, and was billed in full.

**Cause.** An owner writes its record when the done event commits, before the last events have arrived. The highest count of a turn won, because the logs could not tell a lost tail from one that another client had read.

**Fix.** A gateway marks its record as `interrupted` if the stream cannot be resumed, which is so after the session's loss, and after `session_unavailable` for a request that stores nothing. That count wins. Records are marked as `shared` if the turn had another reader: a node's if it has accepted two calls for the turn, and a gateway's if its call has ended otherwise. The highest count then wins as before, which includes the tokens that followed a client's disconnect. A request without a stream is retracted when its session is lost.

**Rejected.** A record from each gateway that delivers a done event would be exact with any number of readers, but doubles the lines of every turn. Letting the interrupted count always win would not bill a reader that has finished.

**Two readers.** With that rule, two readers that both lost the tail were billed for it, and a replay of the finished turn did not raise the count of a slower reader. Now only the request that started the turn can be `interrupted`, and every other reader leaves a `delivery` line with the tokens that it received. The bill of an interrupted turn is the highest of those counts, whether or not it is `shared`. A turn with one reader still has one line. The line has a message of its own, so that a program that counts usage records sees no more of them after a replay.

**Limits.** If the first request is interrupted, another reader's further tokens are not billed if its gateway is killed during the read, runs 6a90e0b, or has a full log queue. A [resumed stream](bug-resumed-stream-loses-billed-tokens.md) needed another fix.

**Cost.** Programs that merge records themselves must learn the two fields and the `delivery` lines, or they bill as before. Each resumed stream, replay and retrieval of a response adds one short line.

**Tests.** `TestTokensInTransitAreNotBilled` and `TestTwoReadersAreBilledWhatTheyReceived` in the gateway, and `TestInterruptedStreamLimitsTheBill`, whose case of a `shared` record became four with the other reader's count. The first replaces a test in the simulator, which has no gateway's records. `TestReaderWithoutDeliveryLineIsBilled` shows the limit, and is expected to fail.
