# One cell's outage hid running turns of other cells

A model-run check of the core found it on 5be62f35.

**Symptom.** Sessions with generated IDs had left for the store, and their next turns had restored them into other cells. When the cell that their IDs name went down, 22 of 22 resumes got `directory_unavailable`.

**Cause.** The search in the other cells skipped an ID that names its cell, because before the store such a session could run nowhere else.

**Fix.** The exception is gone.

**Cost.** While a cell is unavailable, a request for one of its generated IDs reads each other cell once, as that for a client's ID did already.

**Test.** `TestRestoredSessionIsFoundWithoutTheCellOfItsID`.
