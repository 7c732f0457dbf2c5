# A gateway kept the former coordinators of its first cell

**Symptom.** A review of the cells' code found it. If the cell in a gateway's `--etcd-endpoints` moved to other coordinators, or was removed and added again with others, that gateway still used the former etcd. If that still ran, gateways used two directories for one cell.

**Cause.** The flag's endpoints always took precedence over the list's.

**Fix.** They lose it when the cell's listed endpoints change and include one that the flag lacks. The first fix required that they include none of the flag's. A review of the operator's tools then found that a gateway ignored each replacement but the last, and so depended on a single coordinator in between.

**Cost.** Such a gateway registers again, through the new endpoints. One that starts later still uses its flag.

**Tests.** `TestConfiguredCellFollowsNewEndpoints`. `TestStreamSurvivesChangeOfEndpoints` shows that the new registration ends no stream.
