# Even followers on few racks

## Problem

On 240 nodes in six racks, a node followed between 467 and 12,712 sessions, with a mean of 5,000. Five of the busiest
nodes caused 5,200 of that run's 11,276 [failovers from healthy nodes](fleet-at-full-rate.md).

An owner with small sessions uses its first eight partners, and those are the nearest of each rack. So all neighbors chose a
node that had no other of its rack nearby, and none chose one in a cluster of its rack. The test counted all partners,
not the first eight.

## Options

| Option | Verdict |
|---|---|
| The nearest eight, whatever their racks | Not built. With three racks every session needs both others, so a lone node would get all sessions of its neighbors. |
| Owners avoid partners that report many sessions | Not built. It needs a new field, and more partners in use cost frames. |
| Space every rack evenly on the ring | Not built. A rack of three would get all new partners when it loses a node. |
| **Space the racks with at least 7.5% of the nodes, from 28 nodes on** | Chosen |

How many owners have a node among their first eight, and the partners of 16 that one node's loss changes (computed):

| Nodes; racks | Before | After | Changed partners after, mean (most) |
|---|---|---|---|
| 48; 6 | 2 to 13 | 8 | 1.1 (4) |
| 60; 12 | 1 to 14 | 8 | 1.4 (16) |
| 240; 3 | 2 to 19 | 8 | 0.3 (2) |
| 240; 6 | 0 to 16 | 8 | 0.8 (5) |
| 241; 6 | 0 to 17 | 7 to 10 | 0.9 (5) |
| 240; 12 | 0 to 17 | 8 | 1.0 (11) |
| 240; 16 | 0 to 15 | The same | 0.07 (1) |
| 126; 42 | 2 to 11 | The same | 0.13 (1) |

On separate machines, the busiest buddy and standby fell from 2.6 and 2.5 times the mean to 1.3 and 1.4.

**The price** is that a loss used to change at most one partner. It now shifts the other nodes of its rack, and the test
allows 9 of 16 on ten racks. A rack that crosses the threshold gets all new partners. That costs handshakes, and moves no
session. Clusters of 14 to about 30 racks remain uneven.
