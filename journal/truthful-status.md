# A status that is true after the fault

An outside check found `healthy` after lost sessions, broken streams and long stalls. Other figures were wrong too: a headroom of 543 two streams before a 503, and −93% fully protected. Each section has one cause. The options that were not chosen were argued, not built.

## Events died with their member

A gateway that had marked 10 sessions as lost was their only witness, so its restart made the cluster healthy. A crash's counts likewise shrank when a survivor exited.

| Option | Result |
|---|---|
| Count the failed records in etcd | Needs a scan of all records, and covers no pause or failover. |
| Let gateways keep each other's events | Fails with one gateway, and for nodes. |
| Each member copies its summaries to etcd | Chosen. |

A member writes one key of at most 64 summaries, only when they changed: every 5 s, or at once after a severe event. Writing every event at once would compete with the swaps of the same fault. The collector reads only the keys of members that gave no report, so nothing counts twice. A member that is killed still loses up to 5 s of its milder events.

## Only a change of epoch was a pause

If owner and buddy freeze together, or the gateway does, no epoch changes. Now any gap of over 1 s and four times the previous one is a pause; the factor keeps a slow engine from reporting every token. That alone misses a stream that never resumes, as without a quorum. So the router's tick, which visits each call anyway, records a stall at 3 s. A scan at the time of the status request would have held the router's lock, and shown nothing afterwards.

## Lost caches looked like lost sessions

When all replicas are gone, only the key and the record remain. A flag in the record would have to pass through every swap, also by nodes of the last release. Instead, the generated ID of a session that stores nothing starts with `EPHM2`, which leaves 105 random bits. A stored response branches from such a session and does not continue it. Its loss is a `cache_loss`, and a running request's own gateway records the failure.

## A listing stalled a node

Summarizing 100,000 sessions under the lock took 250 to 360 ms, twice the failure timeout. A listing now visits 128 sessions at a time, from the end of the table. A removal moves only the last session, to a lower index, so none is missed and no copy of the table is needed. With 100,000 sessions a page takes 0.12 ms, and the statistics for a scrape 93 ns (`go test ./internal/node/host -bench OperatorReads`, on a busy, shared machine).

## Headroom and protection

Headroom counted only slots. It is now also limited by the free memory, and the part of it for logs, divided by the size of the present streams. An empty cluster has no such size, and still shows its slots.

The negative percentage subtracted the sessions that a buddy counts for a dead owner from a total that lacked them. They are now counted apart.

## Frozen cells

With 32 queries at a time and a timeout of 1 s, a frozen cell's 125 nodes would cost 4 s. The limit exists to save CPU, which a waiting query does not use, so a query now frees its slot after 100 ms. In virtual time, a silent rack among 2,000 nodes fell from 2 s to 1.1 s. One frozen cell of 16 costs 2.3 s, of which 1 s is the assumed timeout of its etcd.

With real processes (4 cells, 16 nodes and 3,000 sessions on two cores of a busy, shared machine; one run each), `tandem status` took 0.05 s. It took 2.1 s with one cell frozen, and 3.0 s if that was the cell of `--etcd-endpoints`, whose timeout precedes the seeds. A new command cannot name such a cell's nodes, and shows it with none. Listing the sessions took 0.3 s, and deleting them 2.5 s.

## Tenants in metrics

Requiring a certificate for `/metrics` would break every scrape configuration, and dropping the metrics with a tenant would hide the time to the first token. Callers without a certificate get those metrics summed over the tenants.
