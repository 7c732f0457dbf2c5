# A turn whose reply was never sent ran and was billed

**Found by** a rerun of the load checker, with a buddy and two coordinators stopped for 2.5 s.

**How it showed.** One of 12,238 requests was billed in two sessions.

**Cause** (inferred from the source, and reproduced in the simulator). A sealed owner drops its queued replies, and the gateway then refuses the request or runs it in a new session. After a second without a reader, the owner still assumed that the gateway had told its client and failed, and ran the turn.

**Fix.** An owner that has never released a reply for the turn treats it as declined. A repetition or a read still starts it. A gateway also remembers for 2 minutes the requests that it has passed on to another session, and names them when it confirms a new epoch. The successor then cancels such a turn without billing it.

**Cost.** Until `--abandon-timeout`, the waiting turn holds a slot and counts against `streams`.

**Tests.** `TestUnansweredTurnIsNotBilled` and `TestSuccessorDropsAbandonedContinuation` in the simulator.

## Silence still counted as a confirmation

**Found by** reading that fix, and shown in the simulator.

**How it showed.** A request got 503, but its turn ran and was billed. Either its owner had failed before the reply and the failover took over 7.5 s, or the reply was sent and the gateway was cut off.

**Cause.** An owner that had sent a reply, or did not know whether its predecessor had, took a second of silence for a confirmation. It had to, because a client may have had a 200 and need not read.

**Fix.** Silence confirms nothing. A turn generates only after a claim, and the claims that can be lost are now repeated or saved:

- A gateway's poll of a turn whose client has left repeats the confirmation.
- A background response gets its 200 only once the buddies have the claim. If that is not known within 7.5 s, it gets 503, and the gateway retracts and erases the turn.
- A reader and a repeated request claim the turn, as before.

**Rejected.** Naming the refused requests in `FenceAck` passes the first case, but not the second, and races with the successor's timer.

**Cost.** A background response starts one commit later. If a gateway fails between a client's 200 and the arrival of its confirmation, a turn that is not in the background waits for a reader, and is cancelled without a bill after `--abandon-timeout`.

**Tests.** `TestSuccessorDoesNotBillUnansweredTurn` and `TestRefusedTurnCanBeRepeated` in the simulator. `TestTurnWithLostReplyGeneratesNothing`, `TestBackgroundResponseWaitsForItsClaim` and `TestTurnWithoutReaderSurvivesLostConfirmation` in the gateway.

**Wrong guess.** The last test at first passed without the poll's claim, because the gateway had not noticed the disconnect yet and repeated its read.
