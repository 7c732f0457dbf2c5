# A rollout of weights stops all turns of a small cluster with two buddies

**Open.** Found by an independent model-run check of the operator's tools.

**How it shows.** Four nodes run with `--buddies 2`, and two have the new weights. Creates get `no_capacity`, next turns get `session_unavailable` after 7.5 s, and the gateways are not ready, until a third node has the new weights. Nothing is lost.

**Cause.** A turn starts only on an owner and buddies with one fingerprint, and neither has three nodes. The docs stated that limit only for one buddy.

**Options, none built.**

- Start such turns with one buddy. A session's three members then always have both fingerprints, so a planned move would have to remove a buddy, which no move does. Creation and readiness would have to accept one buddy too, and the turn would lack the protection that the operator has asked for.
- Let a buddy with other weights hold only the log of a new turn, as it does after a failover. It could not continue that turn.

**Test.** `TestRolloutWithTwoBuddiesServesTurns`, expected to fail.
