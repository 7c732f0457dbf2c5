# A narrow scatter width admitted too many turns after drains

**Found by** an independent model-run check of the core. The release 6a90e0b has it too. It is fixed where a node's partners and fallbacks are the whole cluster, and open in larger clusters.

**How it showed.** Four full nodes on two racks ran with `--scatter-width=1`. After two of them were drained and restarted under load, the cluster ran 33 turns, where 24 fit one rack. A rack's crash then ended 7 to 9 of them with `protection_lost`. With the default width, all continued. Six nodes with a width of 2 lost a few turns too.

**Cause.** A drain fills the remaining nodes beyond their limit. Admission compensated only for overfull partners, because a node knew no other node's load. The restarted node and its partner therefore filled up to their own limits.

**Fix.** If a node has fallbacks on other racks, it pings all its fallbacks while it is over its limit, which tells them its reservations. A node that learns of an overfull partner or fallback pings its own too, because those just below the limit count as well. It admits a turn only up to the level at which the mean of all these nodes stays within the limit. The frames are unchanged, and repairs and moves are not subject to the rule.

**Cost.** Beside an overfull node, turns are refused earlier, and a node pings up to 16 more nodes every 750 ms. Without one, nothing changes. In the simulator, 36 nodes on two racks with the default width admitted 208 turns with and without the fix, and 216 after four restarts. 24 nodes on six racks admitted 251, and after three restarts 253 instead of 255.

**What remains.** A node has at most eight fallbacks on other racks and eight on its own, so in a larger cluster it sees only a sample. With a width of 1, 18 simulated nodes on two racks kept all streams, but 24 and 40 did not. The 24 admitted 161 turns, where about 156 fit. Without the fix they stopped a stream with only 154, so the limited choice of nodes for a repair is probably a second cause. With the default width, 36 nodes kept all streams after eight restarts. Each of these is one seed.

**Failed attempt.** Giving a narrow width as many nodes of other racks as the default has, 24, still admitted 157 turns on 24 nodes, and stopped a stream. An exact sum would need every node's reservations, and so connections between all nodes or a total in the directory. Neither was tried.

**Tests.** `TestNarrowScatterWidthKeepsReserve` fails without the fix in each of its three seeds. With real processes, the four nodes now stop at 24 turns, which all continue. `TestNarrowScatterWidthInLargeCluster` shows what remains, and is expected to fail.
