# Two failures lose a session while its third voter is missing

Open. A model-run simulation and the run of 2,000 nodes showed it on 5be62f35.

**Symptom.** After one node's failure, its sessions have two voters until their repair. Two further failures in that time lose those that were on all three nodes. In a large cell, that time was minutes.

**Cause.** The background queue paces the repairs.

**Considered.** Naming a third voter before any other repair. By the code, the queue already does so: a running turn's third voter has the highest paced priority, an idle session's failover names one in the same swap, and a voter needs only the log. The idle sessions that wait have all lost one node, so another order would only choose which of them stay exposed. The window shrinks only with a faster repair, and never to zero.

**Test.** `TestTwoFailuresAfterAnEarlierOne` is expected to fail.
