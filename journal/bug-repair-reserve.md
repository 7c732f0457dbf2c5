# One crash ended admitted sessions of a full cluster

**Found by** an independent model-run check of replication and admission.

**How it showed.** With nodes of 512, 512, 256 and 256 MiB, one crash ended 27 of 91 sessions with `protection_lost`. On six equal nodes, so it did for 2 of 3 sessions that each took 26% of `--memory`.

**Cause.** The reserve for repair counted nodes and not their memory. It was also a sum over all survivors, although a copy must fit on one.

**Fix.** A node's registration tells its memory, and the share that turns may fill follows from the worst node or rack to lose. A frame tells the sender's reservations and its largest turn, once they exceed 5% of a node. A node keeps its peers' largest turn free besides its share. An owner admits a large turn only if partners in two failure domains have that space. Where a failure leaves just enough nodes for one set of members, each must hold everything, so sizes do not matter and the rule is off.

**Failed attempt.** The survivors' total memory was the first measure, limited to what pairs of copies can fill. The simulator still lost a session: the small survivors filled each other, and the space that remained was on the large one, which already held the waiting session. The largest survivor now counts less the more it exceeds the second.

**Rejected.** A reservation on the standby would be exact, but needs another round trip in each create, and counts a shared prefix once for each session.

**Cost.** Unequal nodes admit less: 47% instead of 71% of each in the example. A turn of 26% lowers the limit on six racks from 79% to 62%. The registration and the frame header have new optional fields. A node of the previous release counts as equal to the one that asks, and keeps no space for large turns.

**Simultaneous large turns.** Nodes learn of a large turn from a frame, so two that started within 30 ms on four nodes could each count on the other's nodes. That followed from reading the code, and the simulator then showed a stream without space for its repair in 14 of 60 runs. Once its members have reserved such a turn, the owner now pings its partners and checks their reservations again. The later of two owners therefore sees the other's turn. It costs a large turn one round trip, or the suspect timeout if a partner is silent, and both turns may be refused. The test is `TestSimultaneousLargeTurnsSurviveCrash`.

**What remains.** Removing a large node from a full cluster leaves it over the new limit until turns end.

**Test.** `TestAdmittedTurnsSurviveCrash` in the simulator, which passed 30 seeds of each case.
