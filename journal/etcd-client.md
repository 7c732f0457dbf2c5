# The etcd client

## Problem

A failover is one read and one swap for up to 300 sessions, inside a pause of 100 ms. It must also finish when the failed rack held an etcd member. Measurements made before this code, on etcd 3.7.4, showed that the default client does not allow that: with one follower paused, a third of the writes blocked until their deadline, and a write sent just after the leader died blocked for 5.6 to 7 s.

## Decisions

**One gRPC connection for each endpoint, without `clientv3.Client`.** Its balancer and retries are what had to be replaced. A client starts at a random endpoint and stays with whichever responds. It first connected lazily, and now connects to all in advance; see [etcd-at-fleet-load.md](etcd-at-fleet-load.md).

**Batches without a timer.** A single request is sent at once, and those that arrive meanwhile share the next transaction. Urgent requests later got a short timer, as the same entry explains. Three facts from etcd's source (`v3rpc/key.go`, `txn/txn.go`) set the shape:

- The limit of 128 operations applies to the top-level count plus that of any one nested transaction. With a guard read for each request in the worst case, that gives 62 requests.
- A transaction that contains a nested one is never treated as read-only. So reads have their own queue and are flat lists of gets.
- A key may be written only once in a transaction, so a batch ends at a repeated key.

**Swaps compare values, not revisions.** A value holds the session's UID and epoch and never recurs, and the result of a successful write needs no read. Revisions also go back in a restore.

**Restored records read as failed.** Each record holds the ID of the etcd cluster that created it, and each response names the current one. A swap copies that ID from the value it replaces. Otherwise a delayed swap that matches a restored value would make it look current.

## Retries: three versions

| Version | Result (measured, see [etcd-at-fleet-load.md](etcd-at-fleet-load.md)) |
|---|---|
| Send any request to the next endpoint every 250 ms; abandon it after 1 s | Passed all tests with frozen endpoints. With 2,000 clients, one slow period became a permanent overload. |
| Repeat a write only after a linearizable read has succeeded; wait 5 s for it; give a late result to the caller's retry | Two rack bursts completed, the third did not. |
| The same, plus smaller batches of starts and ends, and later hedging, while etcd is slow | Every burst completed, but only after compaction was also slowed. Its own gain was not isolated. |

The wrong guess was that a limit on each client's concurrency prevents a retry storm. It does not, because etcd applies a write that its client has abandoned, so each client still multiplied its load by four. A linearizable read is a better trigger than a timer: it waits behind the same backlog as the write, and returns as soon as a new leader exists.

Without the late result, no write completes while etcd's latency exceeds the caller's timeout. `TestWriteCompletesWhenEtcdIsSlowerThanTheTimeout` fails when it is removed.

## Watch liveness

A watch on a frozen member is silent, like an idle one. So the client requests a progress notification every second. etcd ignores that request while the watch's start revision is in the future (`progressIfSync`), which is the usual "last revision + 1" in an idle cluster. The watch therefore starts at the last revision and applies it twice.
