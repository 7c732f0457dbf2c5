# Swaps wait after a restart of etcd's quorum

**Problem.** A quorum that starts from outdated volumes has [lost writes](bug-directory-rollback.md). Any member that saw one of them, a witness, detects that and ends every session. But a node that had missed them could reach etcd first, and become a session's second owner. A test with a real etcd showed that.

**Decision.** A coordinator that starts while the others have no quorum replaces `/tandem/rollback/boot` before it serves clients. Every linearizable request reads that key. Each member then stores the value under its lease, once it has compared etcd's history with its own. A swap that starts an epoch has the condition that the key still has the value that all members have reported. Until then it is refused, so a handover is abandoned without a pause, and a failover repeats. Creates, deletes, final errors and running turns do not wait.

A coordinator that starts just after two others sees a quorum, and could serve before their write. It recognizes their raised raft term instead, and writes the key itself.

The first version wrote only that key. Its revision then made up for a lost write, so a coordinator that was ahead of the new leader found no difference, and never became ready (`TestMemberAheadOfItsLeaderRejoins`). The write now replaces `/tandem/rollback/head` too.

| Option | Why not |
|---|---|
| Hold every swap for 5 s | Simpler, but a drain or crash just after the only coordinator's restart would always wait. |
| Wait for each member's lease | etcd's new leader gives each lease its whole TTL again (`lessor.Promote` in 3.7.5). A node that crashes just after the restart would pause its streams for over 5 s (computed), where `TestEtcdOutage` allows 3 s. So a member whose address refuses connections counts as ended. |
| Wait only for the record's members | In a failover, the silent node is one of them, so the wait is as long. Every other member is a witness within a second, and would be ignored. |
| Let clients infer the restart from their connections | It would cover an external etcd. But gRPC redials an unused endpoint up to 20 s late, and a power cut closes no connection. A restart followed by a leader's loss would then slow a failover. |
| Hold after each change of the raft term | It slows the failover of a rack that has etcd's leader. |

**Cost.** One key for each registration, one more key in each linearizable response, and one condition in each swap. After a restart of the quorum, each member writes once, and reads all registrations before its first swap. The check of a member's name, every 5 s and after an election, is now linearizable. A silent member delays failovers until its lease ends, about 6 s after the restart (computed).

**What remains.** No fix exists for these within the other promises.

- Every witness stays cut off from etcd until its lease has ended. To etcd and the others, that equals a cluster in which the writes never happened and the witnesses have crashed, where the failover must succeed. A lease cannot fence them, because healthy streams must continue without etcd. `TestSwapAfterRollbackWithoutWitness` is expected to fail.
- An external etcd does not tell a restart from an election, so nothing waits there. Members of 369a5d5 neither wait nor are waited for.
- A coordinator that has kept running can forward a swap between the election and the write of the key. Its proposer gets no result until the check has ended, but a read would show the record.

**Tests.** `TestSwapAfterRollbackWaitsForWitness`, `TestRestartHoldsSwapsOnlyForSilentMembers` and `TestRestartBesideQuorumHoldsNoSwap`.
