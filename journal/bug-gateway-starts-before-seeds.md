# A gateway took an emptied cell-0 for the whole cluster

**Found by** an independent model-run check of the operator's tools. cell-0 started from empty directories, and a gateway started before its seeds. All 10 live sessions of cell-1 got 404, and repeated creates started second sessions.

**Cause.** An etcd without a list of cells looks like that of the only cell, and nothing waited for the seeds. A gateway also stopped asking them once it had any list, even one from a snapshot.

**Fix.** Until some etcd has supplied a list, or every seed has answered without one, the gateway serves only cell-0's live sessions and creates with generated IDs. It reads each seed's list once in any case.

**Rejected.** One answer without a list is not enough, because that cell may have been emptied too. Refusing all requests would make a silent seed an outage.

**Cost.** In a cluster that has never had a second cell, a gateway that starts with a silent seed answers 503 for new client IDs and unknown sessions, and logs why. A gateway without seeds has no evidence of other cells.

**Test.** `TestFixedIssues/gateway_starts_before_seeds`.

## A restored list of one cell was believed

A review of that fix found the same wrong answers after a restore to a snapshot whose list had only that cell. With several cells in the list, rule C7 makes the gateway ask the others.

**Fix.** A stored list of one cell is also unconfirmed until all seeds have answered, or that cell's repair mark shows that it has not been restored or rolled back.

**Rejected.** Waiting for the seeds in any case would refuse client IDs for good in a cluster that has shrunk to one cell, and whose gateways still name the removed one.

**Cost.** If such a cluster is restored, new gateways refuse new client IDs until the seeds are taken out of their flags, or `tandem cell repair --only-cell` has run.

**Tests.** `TestRestoredTableOfOneCellIsUnconfirmed` failed without the fix. `TestIntactTableOfOneCellNeedsNoSeed` covers the shrunken cluster.

## A gateway without seeds

`gateway_without_seeds` reproduces the first symptom. A gateway keeps no state, so an emptied etcd that is its only source looks exactly like a new cluster's. The evidence has to come from elsewhere: the store could hold the list of cells, or the other cells' coordinators could write it back. Neither is built. The first needs a store, and the second leaves the time until those coordinators are up.
