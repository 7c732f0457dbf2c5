# A coordinator that is restored alone can vote without its log

**Found by** an independent model-run check of the operator's tools, as a lead. It is open, and no fix has been built.

**How it shows.** A cluster has started from a snapshot. Later, one coordinator alone is restored from the same file, although the documented procedure restores all. With a lagging peer, it forms a quorum that lacks a committed write. Members then end every session, as after a [rollback](bug-directory-rollback.md).

**Cause.** The IDs derive from the snapshot's hash, so the member gets its earlier ID with an empty log.

**Options.** While no peer answers, its state equals that of the first member of a complete second restore, which must be able to vote. It could wait until enough peers for a quorum have answered, and join as a new member if one lists its ID as having run. That would also block a second restore beside a coordinator that was left running.

**Test.** `TestMemberRestoredAloneDoesNotVote`, expected to fail.
