# A diverged coordinator that returned late ended sessions repeatedly

Found by an independent model-run check of the operator tools. Two coordinators were rolled back, and the third returned after they had passed its revision. Raft terms matched, so it skipped entries and stayed about 100 revisions behind. Members took each of its answers for a new rollback: 19 to 24 of 25 new streams ended with `session_lost`.

**Cause.** `compareWithLeader` found only a member that was ahead or lacked the rollback key.

**Fix.** It also requires that a linearizable read of the member lies between two of the leader. That costs two reads for each leader change. Test: `TestMemberBehindItsLeaderRejoins`.

A member also served clients before its first comparison had finished, so `TestMemberAheadOfItsLeaderRejoins` failed in about 1 of 12 runs on overloaded cores. It now listens only after that attempt, which delays a follower's start by up to 1 s if its leader does not answer.

**Open, no fix tried.** If the diverged member wins the election, the followers cannot replace their entries, the comparison gets no linearizable read, and etcd stalls (`TestKnownIssues/diverged_leader`). Histories with equal revisions are not told apart, and a member whose first comparison times out serves clients until a later one succeeds.
