# The repair of an emptied cell 0 did nothing

**Symptom.** An independent model-run check of the operator's tools found it. After cell 0 had started from empty disks, `tandem cell repair` with its endpoints exited with 0, even with seeds. Of 40 live sessions of cell 1, 22 answered 404, and their IDs could start second sessions.

**Cause.** An etcd without a list of cells looks like a cluster that has only cell 0. Commands read the seeds only if their first etcd did not answer, and gateways never stored the list that they still had. A restored list also made every command fail if it named a cell that had been removed since.

**Fix.** Commands read the seeds if their first etcd has no list. Those that change cells first adopt the latest list of any seed or cell. Gateways store their list in each cell whose own is older. The repair fails if it finds only one cell.

**Cost.** `tandem cell repair` exits with 1 in a cluster with one cell. A seed that does not answer delays a change of cells by a second for each step.

**Tests.** `TestRepairOfEmptyFirstCellNeedsAnotherCell`, `TestRepairIgnoresCellRemovedAfterTheSnapshot` and `TestWatchStoresTableInEmptyCell`.
