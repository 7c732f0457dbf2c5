# A coordinator that is restored alone votes with a peer that missed its first start

**Found by** an independent model-run check of the [first fix](bug-coordinator-restored-alone.md).

**How it showed.** A, B and C restore a snapshot. A and B start, B stops, and C runs with A. Later A is down, C alone restores that file again, and B returns. B and C formed a quorum without the committed writes, and all 10 streams ended with `session_lost`.

**Cause.** C took B's outdated member list as proof that it had never run.

**Fix.** A peer that knows a run of any member no longer forms a majority with the restored one. Such peers must be a majority without it, which overlaps every quorum in which it could have run.

**Cost.** To B and C, this case equals C's real first start while A is down, which we had wanted to keep. No rule can allow only that one, so C now waits in both until A returns. If A is gone for good, the operator can create the empty file `DATA_DIR/started`, which C's log names. `TestRestoredMajorityStarts` required that start without the file. It now covers the late start beside a quorum, and the one with the file.

**What remains.** If B has never been in a quorum since its restore, B and C are a majority that has restored the file. That is a restore of the cluster, and ends every session as documented.

**Test.** `TestMemberRestoredAloneDoesNotVoteWithEarlyPeer`, which failed without the fix.
