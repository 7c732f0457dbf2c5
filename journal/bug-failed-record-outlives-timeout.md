# A change of etcd's leader restarts a failed session's timeout

**Found by** an independent model-run check of the core. 6a90e0b has it too.

**How it shows.** With `--idle-timeout 15s` and a rolling restart of the coordinators, a failed session was deleted after 30 s instead of 17 s. Until then it answers with its failure, and its ID stays taken unless a client deletes it. Nothing is lost.

**Cause.** A failed record expires only through an etcd lease, and a new leader gives each lease its whole TTL again.

**Fix.** Each shared lease has a key with its deadline, and one gateway of each cell revokes the overdue ones every 5 s. The records' format is unchanged, and an external etcd is covered. It costs one write for each lease, and one serializable read every 5 s. A gateway whose clock is ahead deletes a failed record that much earlier, so its ID gets 404 instead of 410.

**Rejected.**

- A timer in the process that granted the lease needs no clock, but a rolling upgrade restarts that process too.
- etcd's `LeaseCheckpoint` feature is alpha, and would not cover an external etcd. It applies to each lease whose TTL exceeds its interval, which the [margin](etcd-lease-expiry.md) makes true of registrations. A checkpoint could then shorten a registration at an election, when its member needs the whole TTL to renew it.
- A time of failure in the record would let the gateways' sweep delete it. That changes the stored format, and needs a scan of all records.

**Test.** `TestElectionKeepsExpiryOfFailedRecord`.
