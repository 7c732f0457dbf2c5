# One expiry

## Problem

Four places decided when a session expires: its owner, a gateway's read, a conversation's load and the sweep. Each mixed the timeout in the session's log or header with the configuration in another way, and each took the last write for the last use. Independent, model-run checks found five bugs there. Four deleted confirmed data, and one kept expired text.

## Decision

A session expires once the timeout that is configured now has elapsed since its last use. `retention.Policy` gives the timeout, and `Session.HasTimedOut` the rest. While members disagree the longest timeout applies, because only a deletion is final.

### How a node learns a tenant's timeout

Only gateways have the key file, and without a store only nodes have the sessions. The options were compared by reasoning.

| Option | Why not |
|---|---|
| Each request carries it | An idle session gets no request. |
| The owner asks a gateway at the expiry | A lowered timeout would never be asked for. |
| Each gateway publishes its tenants in etcd, and all members merge them | 50 gateways with 10,000 tenants would send 10 MB to each node for each change (computed). |
| One table that the last gateway overwrites | A gateway that restarts with an outdated file would delete sessions. |
| One table, and a digest for each gateway | Chosen. Any gateway raises an entry, and lowers one only if all digests equal its own. |

The table lists only tenants that have or had the option, and keeps one without a key until all its sessions must have expired. The sweep's summary has a copy for the tenants with objects, which survives the loss of etcd's data.

A gateway writes its digest in the same transaction as the table. So a node knows whether a live gateway stands behind the table, and only then lets it shorten the timeout of a session's last turn. With a store, a node only evicts a session that has timed out, and a gateway deletes it.

`--idle-timeout` is in each member's registration. Sessions follow the nodes' flag and conversations the gateways', as they did before. One maximum over all members would have overridden a flag that an operator had given only to the nodes.

### The last use of a lost residency

| Option | Why not |
|---|---|
| The owner writes an object at each renewal | Release 5be62f35 takes every later store entry for the end of the residency. |
| A flag in the eviction's header | Owners of both releases must write equal bytes. |
| Assume the last write plus `--resident-timeout` | Renewals and long turns exceed that. |
| An open residency is in use until a gateway finds it lost, and writes one object | Chosen. An eviction is recognized by its `IdleFor`. |

The scan for lost records finds such a residency within seconds. If etcd has lost the records too, the store's sweep looks at the sessions of the last two `--resident-timeout`s, after each change of the sweeping gateway or of its registration. It waits until their last write is that old, or a quarter of the idle timeout. The first version did not wait, and a test with two clusters on one store showed that a gateway with the wrong directory then ends all running turns. An older one is found when its last write has timed out, so it stays at most twice as long as it should.

## Cost

Each member has one more watch. Each idle session that loses all its nodes takes one more write, and its timeout restarts. A new sweeping gateway makes the sweeps read the recent sessions once more. The first sweep after an upgrade or a rollback reads every session. Nothing was added to a request's path but a map lookup.
