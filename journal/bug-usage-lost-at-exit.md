# Regular exits lost usage records

**Found by** two independent, model-run checks, of the store and of the operator's procedures.

**How it showed.** After a rolling restart during an outage of the store, that had 0 of 20 records, and each node had exited with 0. After a stop and a start of `tandem cluster`, 11 stored responses had 1 record in the store and the logs together.

**Cause.** An exiting node tried one upload. `tandem cluster` kills its members, and replaces their logs at its next start. `tandem usage DIR` read only those logs.

**Fix.** A node whose last upload fails leaves the objects in etcd, from where a gateway moves them to the store. If that fails too, it exits with an error. `tandem cluster` copies the records in its logs to a file and to the store, after its stop and before its start, so a killed launcher loses none either. `tandem usage DIR` also reads `DIR/store`.

**Rejected.** A drain could wait for the store. But if the node's own credentials have expired, only its restart ends the outage.

**Cost.** One gateway of each cell reads etcd every 5 s. A local cluster's records are in its store twice, which `tandem usage` counts once.

**Tests.** `TestUsageRecordsOutliveNodesThatExitDuringOutage`, `TestFlushHandsOverRecordsDuringOutage` and `TestLocalClusterKeepsUsageOfEarlierRuns`.
