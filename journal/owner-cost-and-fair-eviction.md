# An owner's cost, and eviction between tenants

These changes have unit tests. Only the spread of idle sessions was measured, on one machine, where it was even before too:
4,000 gave six nodes 656 to 680 each, and now 664 to 671. Hosts of unequal speed were not tried.

## Selecting an owner

A gateway took the one of two random nodes with fewer running turns. In a run on 240 nodes with a mean of 2,500 idle sessions, one node owned 8,897.

The cost now adds queued prefill and idle sessions, both in units of running turns. A fixed cost for each idle session was rejected: with thousands on
each node, a node that has just returned would win every comparison until it was full. The mean number of idle sessions costs an eighth of a node's
slots, which is then the most by which an empty node's running turns exceed the others'. Two random choices limit it to twice the mean rate of new sessions.

## Eviction

Under one LRU order, a tenant within its quota evicted a third of another's cache in 13 s. A node now evicts the oldest idle context of the tenant with the
most distinct blocks, which gives max-min fairness without a configured share. Cached logs expire in the same way. The price is that a small tenant's
stale context stays until its timeout, while a large tenant loses recent ones.

## Shared blocks in a quota

Five finished runs with one 20,000-token prompt used up a quota of 122,880 tokens. Each node now subtracts from its report the blocks that its owned
sessions share. A discount saved in a new session's log was rejected, although it would span nodes: after the first session's deletion, nobody would pay for the prefix.
