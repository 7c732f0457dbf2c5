# Who writes a turn's usage record

> **Replaced** by [billing-the-log.md](billing-the-log.md).

## Problem

A finished request left nothing to bill. Token counts existed only in the response, so a client that
disconnected after 20 chunks, or whose session was lost, had used the model without a trace.

## Options

All were compared by reasoning; the last was built.

| Writer | Why not |
|---|---|
| The gateway, when a response ends | A turn outlives its gateway and its client, and a replay would count again. |
| etcd | The fleet has about 30,000 turns a second, and etcd was measured at 2,000 creates. |
| Only the owner | Nobody reports a session that has lost all replicas. |
| The owner, with a provisional record at the start and then periodically | It closes the gap of a lost session whose gateway died too, but every turn has several lines, and a consumer that keeps the first one bills nothing. |
| The owner at the commit of `done`, and a gateway for a session that fails | Chosen. Without faults there is exactly one line. |

The ID is the session's UID and the event before the turn, which both kinds of member know. A session's
name would not do, because it can be used again.

A gateway must notice the loss even if the client has left. It already polled such turns for tenants
with quotas, and now does so for all. The poll also keeps its count of committed tokens current.

Records go to the member's log, because every deployment already collects it. They bypass the log level
and the bounded queue of other events. Their own queue has no bound: at 15 turns a second on a node, a
stalled log costs an estimated 30 MB an hour.

## Metrics

A node's crash is one burst of failovers, and `peer_failovers_total` first appeared with that whole burst,
so `increase()` returned 0. Prometheus can insert the zero from a counter's creation time, but only behind
a feature flag. Hiding the value until one scrape has seen 0 fails with two scrapers. So each node exports
zeros for its connected peers. At 2,000 nodes that is about a million constant series (computed), which an
operator can drop by name.
