# A removed cell's streams continued

**Symptom.** An independent model-run check of the operator's tools found it. After `tandem cell remove` with `--force` or `--lost`, the streams of that cell went on while their IDs answered 404. A create then gave each ID a second owner.

**Cause.** The gateway only emptied the removed cell's membership. Its router keeps using an unregistered node that answers, as it must during an outage of etcd.

**Fix.** Before a gateway routes by a list without the cell, it ends that cell's streams with `session_lost`, cancels their turns, routes its unanswered requests again, and sends it no further request.

**Cost.** The first version did not cancel, so the nodes billed tokens until `--abandon-timeout`. With the cancel, a second reader of the turn can get `cancelled` if its gateway reads the new list later.

**Tests.** `TestCellRemovalEndsStreams`.

**Open, no fix tried.** A gateway that reaches no cell's etcd keeps its streams until it does (`TestKnownIssues/removed_cell_without_etcd`). Their content is right, but their IDs can be in use again. After `--lost`, neither it nor the nodes can tell the removal from an outage, through which streams must continue. After `--force`, a new [generation](bug-directory-rollback.md) in the removed cell would make its nodes end the sessions.
