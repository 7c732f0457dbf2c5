# A duplicate ID aborted every repair of a cell

Found by an independent model-run check of the operator tools. Clients repeated creates between a cell's restore and its repair, which made second sessions with those IDs. Every repair then failed without naming one, and 218 of 533 unrelated sessions kept giving 404.

**Cause.** The first duplicate cancelled the scan of `visitRecords`, whose order is fixed.

**Fix.** The scan continues, and the error lists the duplicates. Test: `TestRepairContinuesAfterDuplicateSession`.

## The duplicates themselves

**Cause.** Gateways took the absence of a pointer in a restored home as proof that the ID was unused. So they answered 404, and let a create start a second session.

**Fix.** Rule C7 of [Cells](../internal/README.md#rules-of-cells). Each scan that stores all pointers ends by writing the cell's cluster ID and generation to `/tandem/repaired`. Any reset makes that value wrong. The gateways' probe of the quorum reads it. While it is wrong, a request for one of that home's IDs first looks in every cell.

**Rejected.** Refusing those IDs until the repair would stop a share of all creates for as long as the operator takes. Reading the key in each create would double its requests to etcd.

**Cost.** Until the repair, such a request takes up to one more read for each cell, and gets 503 if it finds no session while another cell has no quorum. A gateway can miss a restore only if that is complete within its probe's 0.8 s, or within one request.

**Tests.** `TestRequestsFindSessionBeforeRepair`, `TestRepairEndsTheSearchOfAllCells`, `TestFixedIssues/create_before_cell_repair`.
