# No moves for balance

Replaces part of [rebalancing.md](rebalancing.md).

## Problem

A returned node used to be given running sessions until it had 80% of the mean. On 126 nodes on separate machines (62a2fb3), the longest pause of a rack's crash came 12 s later, when the three returned nodes were receiving 100 sessions a second and were suspected. With real contexts, a node's share is 184 GB (computed).

## Decision

An uneven load moves nothing. Sessions still move when a node is over its slots or lacks its takeover reserve. A gateway takes the emptier of two nodes, so an empty node gets about twice the even share of new sessions: 6 of 100 on 30 nodes, simulated.

This deletes the hysteresis for each partner, two thresholds and 50 lines.

One copy at a time for each receiver was considered. With real blocks the receiver's link is then just as full, for just as long.

It does not help 16 nodes that run 150 streams in 192 slots. The loss of one takes the others' reserve, so its return still causes moves.

## Partners

The same run had nodes that backed 1.89 times the mean number of sessions. Partners were the nearest by the difference of hashes, so a node in a dense part of the ring was near to many. Distance now counts nodes. With 500 nodes and 64 partners, each is selected by 56 to 72 others, where the test had to allow 32 to 96.
