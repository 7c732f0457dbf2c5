# Silence is no reason for a final error

## Problem

With four of nine nodes frozen for 12 s and four running for 3 ms a second, 36 to 39 of 130 simulated sessions failed. With a crash as well, 87 to 89 of 100 did (`TestSlowNodesLoseNoSession`, three seeds each). Now none does.

## Options

| Option | Verdict |
|---|---|
| Require a refusal from every registered node | Not enough: silent nodes lose their registration after 5 s, and an empty set has refused. |
| Ask whether the kernel still acknowledges | Separates a freeze from a power loss, but not from a partition. Not built. |
| Keep `session_lost` after 5 s for a waiting client | That is still a timeout while a copy lives. |
| **Remember nodes that have lost their registration** | Chosen. Such a node has ended once its address refuses connections, its name is taken, or it [has been silent](bug-long-etcd-partition.md) for 10 minutes. |

The cost: after a power loss of both members, clients retry for up to 10 minutes. At first, a gateway that started after the registrations had expired knew nothing of those nodes, and still failed their sessions. Since 62a2fb3 it reads them from the roster, whose keys have no lease.

## Two other timeouts

A stalled node took its engine for stuck (3 of 3 simulated nodes). A stall now restarts the engine's timeout.

The simulator renewed registrations twice as often as production. With the real interval, a create at the end of an 800 ms election was refused at 6 of 20 phases. The timeout is now one renewal plus one election, and none is refused.
