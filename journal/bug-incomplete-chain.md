# Confirmed turns were not in the store after its change or restore

**Found by** model-run checks of the store and of the operator's procedures.

- After the store was turned off, and on again with a new prefix, sessions on the nodes confirmed turns and wrote nothing. A crash lost 20 of 20.
- After a restore from a backup, later turns got `done`, and were `store_corrupt` once their sessions had left the nodes: 10 of 10.

**Cause.** An owner trusted its count of stored objects. It wrote only to the store that the log's first `StoreOpen` names, and wrote object N without looking for N-1.

**Fix.** Rule S7. Objects are a function of the log, so the owner writes the missing ones again, under their own numbers (`sessionstore/repair.go`). A restored session's earlier objects are not in its log as such, so the first missing one gets all missing entries. An eviction reads the chain back, and adds a snapshot if that fails, which also covers damage. In another store, each new owner writes the newest object first: a crash then leaves a damaged chain instead of an earlier state, and text that was deleted while no store was on is never written.

| Rejected, on paper | Why |
|---|---|
| A second `StoreOpen` entry | A follower of 5be62f35 refuses that log, so a rollback would lose the session. |
| A snapshot in place of the next object | Later objects name their snapshot, so a successor would have to learn of it. |
| A listing with each write | It grows with the chain, and costs as much as the write. |
| A check only at the eviction | `done` would not mean stored until then. |

**Cost.** Each write but a residency's first has a HEAD request beside it, so `done` waits no longer. An eviction without a snapshot lists and reads up to eight objects. A session that has left its nodes still returns to the backup's state unnoticed: nothing outside the store knows its length.

**Tests.** `TestEachWriteCompletesTheChainOfAnyBackup` restores random backups during random histories. The simulator has `TestResidentSessionsAreCopiedToTheNextStore` and `TestOwnersCompleteARestoredStore`.
