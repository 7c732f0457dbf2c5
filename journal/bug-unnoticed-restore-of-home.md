# Requests believed a home whose restore the gateway had not noticed

**Found by** an independent model-run check of the operator's tools. The coordinators of two cells were down together, and one cell was restored. Requests that were waiting when it returned got 404 for live sessions of the other cell, or started a second session with the same ID: up to 15 of 80 IDs.

**Cause.** A gateway learned from a periodic probe that a home needs a repair, and decided before the request whether to look in every cell. Nothing tied the home's answer to the history in which that probe had run.

**Fix.** Unless a request has looked in every cell, the home confirms that it needs no repair. For a create or a pointer, that is a condition of the write, which [reaches only a known history](bug-create-during-restore.md). An answer that shows no live session is followed by a read of the repair mark, and by the search if that is invalid.

**Rejected.** Refusing only while the probe fails would miss a gateway that was paused. A read before each create would leave the time between the two.

**Cost.** With several cells, one more etcd read for a 404, a failed session or a delete. While the home has no quorum, these answer 503. At first, so did the successful delete of a live session in another cell (`TestFixedIssues/delete_with_home_down`). Nodes get a new field in the permit.

**Tests.** `TestRequestsFindSessionAfterUnnoticedRestore`, `TestFixedIssues/{restore_with_other_cell_down,restore_during_gateway_pause,restore_within_probe_interval}`.
