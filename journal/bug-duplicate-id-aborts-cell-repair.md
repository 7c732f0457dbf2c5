# A duplicate ID aborted every repair of a cell

Found by an independent model-run check of the operator tools. Clients repeated creates between a cell's restore and its repair, which made second sessions with those IDs. Every repair then failed without naming one, and 218 of 533 unrelated sessions kept giving 404.

**Cause.** The first duplicate cancelled the scan of `visitRecords`, whose order is fixed.

**Fix.** The scan continues, and the error lists the duplicates. Test: `TestRepairContinuesAfterDuplicateSession`.

**Open, no fix tried.** A restored cell accepts such creates before its repair (`TestKnownIssues/create_before_cell_repair`).
