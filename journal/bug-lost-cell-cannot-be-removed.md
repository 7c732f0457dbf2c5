# A cell that was lost while it joined could not be removed

**Symptom.** An independent model-run check of the operator's tools found it. A cell's members were killed during `tandem cell add`. `tandem cell remove --lost` then failed each time, and 14 of 20 creates with a client's ID got 503.

**Cause.** The command first completed the join, and wrote pointers to the lost etcd. Likewise, two lost cells blocked each other's removal, and the only active cell could be neither removed nor given a successor.

**Fix.** The move of keys treats a lost cell as one that has no session and gets no pointer. Its keys stay unavailable until its drain has rebuilt their pointers from the surviving sessions. `--lost` takes several cells, and ends the drain of another cell if no active one would remain. Dropping the cell from the list in one step was rejected: IDs whose pointers it held would be free until the scan reached them.

**Cost.** None.

**Tests.** `TestRemoveLostCells`.
