# A throttled link to the buddy withheld the first token

**Found by** an independent model-run check of the documented caveats.

**How it showed.** With 1 MB/s between owner and buddy, an input of 187 blocks had no first token after 45 s. The buddy had received 660 blocks and held 119.

**Cause.** Requests expired 600 ms after they were sent, while their answers waited behind earlier ones. The repetitions then filled the link. Also, nothing replaced a buddy that was slow but answered.

**Fix.** A request for blocks does not expire while the connection is delivering the answers up to its own. That alone left first tokens of 10 s. So a turn that waits for a slow path now moves to a reliable buddy, if it has no token yet or its standby is complete.

**Failed attempt.** Moving only to a complete standby left a first token of 18 s in one of two runs, presumably because a full node had evicted the standby's blocks.

**Result.** In four runs with about 145 turns each, the latest first token came after 1.1 s. A lossy etcd leader was not tried.

**Cost.** An input may be copied twice.

**Tests.** `TestSlowConnectionGetsNoRepetition` and `TestFirstTokenDoesNotWaitForSlowPath`.
