# A coordinator that is restored alone can vote without its log

**Found by** an independent model-run check of the operator's tools.

**How it shows.** A cluster has started from a snapshot. Later, one coordinator alone is restored from the same file, although the documented procedure restores all. With a lagging peer, it forms a quorum that lacks a committed write. Members then end every session, as after a [rollback](bug-directory-rollback.md).

**Cause.** The IDs derive from the snapshot's hash, so the member gets its earlier ID with an empty log.

**Fix.** While no peer answers, its state equals that of the first member of a complete second restore, which must be able to vote. So before its first start, a restored member asks its peers, and counts those with its cluster ID. It starts once a majority, including itself, knows no earlier run of it: they wait after a restore too, or list it without client URLs. It joins as a new member once a majority lists it as having run. Otherwise it waits, and logs both counts. The raft term in the log identifies restored data, so this also holds for a restore by 6a90e0b.

**Rejected.** Joining as soon as one peer knows an earlier run would block a second restore beside a coordinator that was left running. Waiting for all peers would keep two of three from recovering. A waiting member does not answer with an empty member list, because peers with empty directories would then bootstrap a cluster.

**Cost.** One round of probes before the first start, up to 1 s with a silent peer. A restored member could not serve without a majority before either.

**What remained.** A peer that has been down since before this member's very first start cannot know of its run. A [second fix](bug-restored-alone-with-early-peer.md) covers that.

**Tests.** `TestMemberRestoredAloneDoesNotVote`, which failed without the fix, and `TestRestoredMajorityStarts`.
