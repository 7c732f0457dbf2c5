# A gateway kept the former coordinators of its first cell

**Symptom.** A review of the cells' code found it. If the cell in a gateway's `--etcd-endpoints` moved to other coordinators, or was removed and added again with others, that gateway still used the former etcd. If that still ran, gateways used two directories for one cell.

**Cause.** The flag's endpoints always took precedence over the list's.

**Fix.** They lose it when the cell's listed endpoints change and include none of them.

**Cost.** None.

**Test.** `TestConfiguredCellFollowsNewEndpoints`.
