# A diverged coordinator that returned late ended sessions repeatedly

Found by an independent model-run check of the operator tools. Two coordinators were rolled back, and the third returned after they had passed its revision. Raft terms matched, so it skipped entries and stayed about 100 revisions behind. Members took each of its answers for a new rollback: 19 to 24 of 25 new streams ended with `session_lost`.

**Cause.** `compareWithLeader` found only a member that was ahead or lacked the rollback key.

**Fix.** It also requires that a linearizable read of the member lies between two of the leader. That costs two reads for each leader change. Test: `TestMemberBehindItsLeaderRejoins`.

A member also served clients before its first comparison had finished, so `TestMemberAheadOfItsLeaderRejoins` failed in about 1 of 12 runs on overloaded cores. It now listens only after that attempt, which delays a follower's start by up to 1 s if its leader does not answer.

## It could become the leader

The followers could not replace their entries, so etcd stalled, or they appended the lost history to the new one.

**Cause.** Raft assumes that a term is never used twice. A quorum from outdated volumes repeats the lost terms, so the lost history could look like the more recent one.

**Fix.** A coordinator that starts while its running peers are no majority raises its term to the time in milliseconds. Every quorum that loses writes includes such a member, so its entries outrank the lost ones, and their holder gets no vote. That needs no witness, and holds for a member that was only paused. Raft is safe with any term. A restart beside a quorum changes nothing.

Followers also compare `/tandem/rollback/head` with the leader, which tells equal revisions apart. And an answer from an earlier generation no longer makes a client end the current one.

**Rejected.** A comparison before the start misses a paused member. Removing each member that lacks the new generation would also remove one that is merely restored last.

**Cost.** Up to 1 s at the start of a coordinator whose peer is silent (300 ms took busy peers for absent ones in 1 of 20 overloaded runs), and possibly one more election when several start together.

**Tests.** `TestMemberOfLostHistoryCannotLead`, `TestRestartBesideQuorumKeepsTheTerm`, `TestCoordinatorOfEarlierGenerationEndsNoSession`, `TestFixedIssues/diverged_leader`.

**What remains.** A member whose first comparison times out serves clients until a later one succeeds.
