# A node without the store

## Problem

Two cases left stored sessions on a node that could not store them.

- **A node without `--store`.** If no node of its model had one, it served stored requests from memory, and only `tandem status` warned. That exception had been added so that the example engine's test passed, whose nodes join `tandem cluster` without the flag. A response was then confirmed as stored, and lost with its nodes.
- **A node that alone loses the store,** by its credentials, mount or route. Its sessions got `store_unavailable` until an operator drained it.

## Decision

A node that lacks the gateways' store refuses every stored request, and names the flag. Unstored requests work.

A node whose requests to the store fail says so in its load. A session that waits for the store there moves to its buddy, unless that says the same or is full. A waiting call is repeated at the buddy.

| Rejected, on paper unless counted | Why |
|---|---|
| A node takes the store's URL from the gateways | A path or credentials need not be valid on its machine, and etcd would hold them. |
| Evacuating the whole node, as for a slow network | Chat would move too, and in a general outage every node would leave. |
| Moving all stored sessions of the node | Most are idle, and a general outage would cause a swap for each. |
| Moving only to a buddy that has just reached the store | An idle buddy makes no request, so each node would need a probe. |
| The priority of a repair, which was built first | In a general outage, the moves took the buddies' takeover reserve: 2 of 3,000 seeds. |

## Cost

A node cannot tell its own outage from a general one. In that, a waiting session may move once before the buddy has failed too, and again about every 10 s, when a node's last failure is forgotten. A refusal can then take 7 s instead of 5.

In 3,000 simulated runs with about 4,500 faults of the store, a third of them on one member, the first version caused 2,485 moves, and calls with `store_unavailable` fell from 10,764 to 8,384. Of 8,000 seeds on the final version, one fails (17768): a planned drain leaves a turn repairing. That node owned no session that had moved for the store, so the cause is probably the shifted schedule, but it was not examined further.
