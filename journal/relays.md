# Splits with a bridge

## Problem

With the members divided into two sides, and one node and one coordinator reaching both, streams
paused for more than 3 s. Once, all swaps took 9 s. All figures are measured in network namespaces
on a busy machine.

## Choosing the relay

A gateway relayed through the buddy or a random node that it reached itself, whether or not that
node reached the owner. Now it sends a `Probe` to the buddies and up to 64 nodes every 100 ms, and
takes the first that has just had an answer from the owner. The search starts after 400 ms of
silence, so an ordinary failover never causes one. Walking the whole membership was rejected: a
rack's loss during an etcd outage would connect every gateway to every node.

`go test ./test -namespaces -long -run SplitWithBridge`, first 20 seeds, 9 nodes and 60 streams:

| | Splits with a pause over 3 s | Longest pause |
|---|---|---|
| Earlier core and relays | 11 | 7.7 s |
| Present core, with probes | 0 | 1.6 s |

The two changes were not measured separately.

## Swaps of 9 s

**Wrong guess: a stale read had made a coordinator without a leader the preferred endpoint.** The
slowest swap of the 11 failed splits took 29 ms. A loop of random cuts between two of three
coordinators, 5 to 15 s each and 1 to 3 s apart, then stalled a plain etcd client of the third:

| | Cuts | Stalls over 3 s |
|---|---|---|
| 4db5984, etcd 3.7.4 | 147 | 4.3 and 4.5 s |
| etcd 3.7.5 | 140 | 3.8 and 8.3 s |

During another stall of 8.0 s, `ss` showed the leader's old connection to the bridge in
`CLOSE-WAIT`, with 43 KB unacknowledged and 7.5 s until its next retransmission. The *previous* cut
had filled that send buffer. etcd has one writer for each stream, which takes a new connection only
between writes. It was blocked for 10 s, which fits 5 s of write timeout and 5 s for TLS's closing
alert. Heartbeats use another stream, which had recovered, so nobody started an election.

Coordinators now set that timeout to 500 ms. `TestConsecutiveEtcdCuts` ended its stream after 7.5 s in
2 of 2 runs before, and paused 58, 277 and 271 ms after. An external etcd keeps the fault, because
its command raises `--raft-write-timeout` to at least 5 s.
