# etcd's leader panicked on a diverged follower in a new cluster

**Found by** the test of [diverged coordinators](bug-diverged-coordinator.md), which had to write 110 keys first.

**Cause.** Raft sends a snapshot to a follower that is ahead of its leader, and panics if it has none. etcd takes its first after 100 entries.

**Fix.** Before a coordinator first serves, it appends entries without an effect up to that index. So every volume with a client's write has enough. `EtcdServer.ForceSnapshot` was rejected: only etcd's own apply loop may call it.

**Cost.** Up to 100 concurrent proposals from each member of a new cluster. Under the race detector, one run of the package's tests took 128 CPU seconds with them, and 101 without them and the one test that needs them. Letting only the leader propose was rejected: a leader of 6a90e0b never does, so its followers would not serve. Volumes of 6a90e0b with under 100 entries keep the fault until they have served once.

**Test.** `TestMemberOfLostHistoryCannotLead`, without its 110 keys.
