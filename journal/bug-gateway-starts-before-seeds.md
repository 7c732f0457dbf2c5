# A gateway took an emptied cell-0 for the whole cluster

**Found by** an independent model-run check of the operator's tools. cell-0 started from empty directories, and a gateway started before its seeds. All 10 live sessions of cell-1 got 404, and repeated creates started second sessions.

**Cause.** An etcd without a list of cells looks like that of the only cell, and nothing waited for the seeds. A gateway also stopped asking them once it had any list, even one from a snapshot.

**Fix.** Until some etcd has supplied a list, or every seed has answered without one, the gateway serves only cell-0's live sessions and creates with generated IDs. It reads each seed's list once in any case.

**Rejected.** One answer without a list is not enough, because that cell may have been emptied too. Refusing all requests would make a silent seed an outage.

**Cost.** In a cluster that has never had a second cell, a gateway that starts with a silent seed answers 503 for new client IDs and unknown sessions, and logs why. A gateway without seeds has no evidence of other cells. Neither has one whose cell was restored to a list with only that cell, until a seed answers.

**Test.** `TestFixedIssues/gateway_starts_before_seeds`. `TestRestoredTableOfOneCellIsUnconfirmed` is expected to fail.
