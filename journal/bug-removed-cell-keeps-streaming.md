# A removed cell's streams continued

**Symptom.** An independent model-run check of the operator's tools found it. After `tandem cell remove` with `--force` or `--lost`, the streams of that cell went on while their IDs answered 404. A create then gave each ID a second owner.

**Cause.** The gateway only emptied the removed cell's membership. Its router keeps using an unregistered node that answers, as it must during an outage of etcd.

**Fix.** Before a gateway routes by a list without the cell, it ends that cell's streams with `session_lost`, cancels their turns, routes its unanswered requests again, and sends it no further request.

**Cost.** The first version did not cancel, so the nodes billed tokens until `--abandon-timeout`. With the cancel, a second reader of the turn can get `cancelled` if its gateway reads the new list later.

**Tests.** `TestCellRemovalEndsStreams`.

## A gateway without etcd kept them

A gateway that reached no cell's etcd kept its streams, while their IDs were in use again. After `--force`, the status also counted none of the failed sessions, because it no longer queries the removed cell.

**Fix.** `--force` first starts a new [generation](bug-directory-rollback.md) in the cell, and waits until each node has registered again or expired. The sessions then end, and are billed, as after a restore. The command stores the number of those sessions in the other cells, as a member stores its history.

**Cost.** The command takes 1 to 2 s longer, or 5 s with a silent node. Until it ends, the IDs answer 410.

**Regression.** The failed records passed the check that a new cell is empty, and returned when it was added again. That check now counts them (`TestFixedIssues/readded_cell`).

**An interrupted command lost the count**, as a review found, because its repetition saw only failed sessions. It now stores the count first, under an ID that a repetition replaces. If it is interrupted just after that and never repeated, the status counts sessions that still run.

**Tests.** `TestCellRemovalEndsStreams`, `TestFixedIssues/removed_cell_without_etcd`, `TestInterruptedRemovalCountsLostSessionOnce`.

**Open.** After `--lost`, a gateway that reaches no etcd keeps the streams of nodes that still run (`TestKnownIssues/lost_cell_without_etcd`). Their content is right, but their IDs can be in use again. No fix exists within the other promises: if that gateway and those nodes are cut off from the rest, their state equals that in an outage of etcd, through which healthy streams must continue without a time limit. The command cannot wait for them either, because it exists for cells that never answer. A notice from the other gateways to the nodes would only cover some cuts.
