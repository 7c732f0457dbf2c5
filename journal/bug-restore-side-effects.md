# A restore stopped nodes, and its losses were neither counted nor billed

**Found by** independent model-run checks of the operator's tools.

| Symptom after the documented restore | Cause | Fix |
|---|---|---|
| The status was `healthy` with 20 of 20 sessions lost. | Only the member whose swap failed a record counted it, and after a reset nobody swaps. | The owner counts a `session_lost` that has no proposer. |
| Turns without a reader had no usage record. | The owner left the record to that proposer. | It writes the record itself. |
| Every node that had restarted since the snapshot drained and exited with 0. | The snapshot listed an earlier process under its name, which it took for a successor. | A node compares two lists of members only if no reset lies between them. |

**Cost.** None. A session whose owner is dead at the restore is still not counted.

**Test.** `TestLossAndRestoreOfDirectory`.
