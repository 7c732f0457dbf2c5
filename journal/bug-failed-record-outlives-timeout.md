# A change of etcd's leader restarts a failed session's timeout

**Found by** an independent model-run check of the core. It is open, and 6a90e0b has it too.

**How it shows.** With `--idle-timeout 15s` and a rolling restart of the coordinators, a failed session was deleted after 30 s instead of 17 s. Until then it answers with its failure, and its ID stays taken unless a client deletes it. Nothing is lost.

**Cause.** A failed record expires only through an etcd lease, and a new leader gives each lease its whole TTL again.

**Options.** Neither was built.

- etcd's `LeaseCheckpoint` feature is alpha, and would not cover an external etcd. It applies to each lease whose TTL exceeds its interval, which the [margin](etcd-lease-expiry.md) makes true of registrations. A checkpoint could then shorten a registration at an election, when its member needs the whole TTL to renew it.
- A time of failure in the record would let the gateways' sweep delete it. That changes the stored format, and makes the timeout depend on the clocks of two hosts.

**Test.** `TestElectionKeepsExpiryOfFailedRecord`, expected to fail.
