# A cluster without cell-0 could not start from empty disks

**Found by** a review of the operator's tools, and confirmed on real processes.

**How it showed.** A cluster had shrunk to one cell other than cell-0, and its coordinators started from empty directories while no gateway ran. Gateways stayed unready, and every `tandem cell` command asked for the endpoints of another cell.

**Cause.** Only cell-0 is a cluster without a stored list of cells. Any other waits to be added, and no command could store its first list.

**Fix.** `tandem cell repair --only-cell` stores it, and the other commands' error names that command.

**Rejected.** No member can decide this, because the etcd looks exactly like that of a new cell of a running cluster. If such a cell served by itself, IDs would have two sessions.

**Regression.** An independent model-run check froze a gateway during the repair. It kept its lost list, whose version was higher, missed a later cell, and gave that cell's IDs second sessions. The new list's version is now the time in milliseconds, so etcd refuses the creates of such a gateway. Unless `--cluster-name` has kept the cluster's name, it answers 503 and logs an error until it is restarted.

**Tests.** `TestOnlyCellStartsFromEmptyDirectories`, `TestOnlyCellRefusesCreatesByItsLostTable`.
