# A narrow scatter width admits too many turns after drains

**Found by** an independent model-run check of the core. It is open, and the release 6a90e0b has it too.

**How it shows.** Four full nodes on two racks run with `--scatter-width=1`. After two of them were drained and restarted under load, the cluster ran 33 turns, where 22 fit one rack. A rack's crash then ended 7 to 9 of them with `protection_lost`. With the default width, all continued. Six nodes with a width of 2 lost a few turns too. A cluster with over 16 nodes on other racks and the default width was not tried.

**Cause,** by the code. A drain fills the remaining nodes beyond their limit. Admission compensates only for overfull partners, because a node knows no other node's load. The restarted node and its partner therefore fill up to their own limits.

**No fix has been tried.** Admission would need the reservations of the nodes that are no partners.

**Test.** `TestNarrowScatterWidthKeepsReserve`, which is expected to fail. It requires the same faults to pass with the default width.
