# A restored record hid a live session of another cell

**Symptom.** An independent model-run check of the operator's tools found it. An ID had a session in cell 1 at the time of a snapshot, and was then deleted and reused in cell 0. After the restore of cell 1 and `tandem cell repair`, 13 to 15 of 40 healthy sessions answered `session_lost`. A delete removed only the restored record, and a create then gave the ID a second session.

**Cause.** The routing assumed that an ID has at most one record in the cluster, live or failed. So the repair kept a failed record in the home. Reading the code showed the same assumption in four more places: a home's pointer to a failed record made the repair fail, and requests stopped at a failed record in a former home, in a gateway's cached cell, and in the search that replaces an unavailable home.

**Fix.** Rule C6 of [Cells](../internal/README.md#rules-of-cells). The repair replaces a failed record, or a pointer to one, by a pointer to the live session, and deletes such a record outside the home. Gateways cache and search only for live sessions. A delete does not use the cache.

**Cost.** A delete of a session outside its home takes one more etcd read. While its home has no quorum, a failed session answers 503 instead of 410.

**Tests.** `TestRepairKeepsSessionsWithReusedIDs`, `TestRepairPrefersLiveSessionToRestoredRecord` and `TestRequestsSkipRestoredRecordOutsideTheHome`.
