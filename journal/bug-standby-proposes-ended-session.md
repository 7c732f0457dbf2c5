# A standby kept proposing a session that had ended

**Found by** the simulator, as a leak in seed 700106097.

**How it showed.** Owner and buddy of an idle session were lost, and a restore of etcd ended the session. Its standby kept the log, reported `repairing`, and sent a `Prepare` to every node every 2 s, without end.

**Cause.** A proposer in this state reaches the directory only once a candidate has accepted. A candidate that has ever lost frames with the proposer reads the record at once. Each one found the session ended before it had fetched the log, refused, and told the record's members. The standby is no member.

**Fix.** A node that reads a newer record tells the standby too.

**Cost.** One more message after such a read.

**Tests.** `TestStandbyStopsProposingEndedSession`, and the seed in `TestRegressionSeeds`.
