# Sessions admitted beside overfull nodes did not survive a crash

**Found by** an independent model-run check of replication and admission. 6a90e0b did not have it.

**How it showed.** Two of four nodes were drained and restarted, and the cluster was filled. One crash then ended 20 of the 38 new sessions with `protection_lost`.

**Cause.** Each node checked only its own share of memory. The drains had filled two nodes far beyond theirs, and nothing moved the copies back. All new sessions were then on the other two, whose copies only the full nodes could replace.

**Fix.** A node beyond its limit asks the owners to choose other buddies, as it did for slots. While a partner is full, an owner also lowers its limit to the level at which the mean is the limit, and admits only what would fit into the partners' free memory without any one rack.

**Failed attempts**, all in the simulator.

- The level alone: the sum fitted, but a survivor's free memory cannot take second copies of its own sessions.
- Limiting what a node shares with one rack, first by blocks and then by reserved blocks: a valid placement existed, but the failed node's other sessions went to their standbys first and took the space. The rule therefore counts all of the node's memory.

**Cost.** With 42 sessions from before the drains, four nodes admit 63 in all, where an even cluster admits about 74. The moves use the background budget.

**Test.** `TestTurnsAdmittedAfterDrainsSurviveCrash`, which passed 30 seeds of each case.

## A full node of the owner's rack was not counted

**Found by** an independent model-run review of this fix, by reading the code. The simulator then showed it in 6 of 20 runs: with one node drained and restarted in each of two racks, the cluster admitted more turns than one rack can hold, and a rack's loss stopped a stream for lack of memory.

**Cause.** The nodes of the own rack are no partners, so the level counted them as being like the owner.

**Fix.** While a partner is full, a node pings the others of its rack, and counts those that are fuller than itself. It does so only if every node of the other racks is a partner. In a larger cluster, the partners are a sample anyway.

**Cost.** Up to eight more idle connections for each node of a small, full cluster.

**Test.** `TestTurnsAdmittedBesideFullRackSurviveRackLoss`, which passed 100 seeds.
