# A gateway ignored its seeds if it spelled its endpoints differently

**Found by** an independent model-run check of the operator's tools.

**How it showed.** `tandem cell add` had cell-0's IP addresses, and a gateway its DNS names. When that gateway started during an outage of cell-0, it never became ready. After cell-0 had started from empty directories, it answered 404 for every session of cell-1, and gave their IDs second sessions.

**Cause.** To refuse the seeds of another cluster, the gateway compared the endpoints as text. A refused seed then counted as one that had answered without a list.

**Fix.** Endpoints are also compared by their resolved addresses. If they still differ, the seed proves nothing, so the gateway's list of one cell stays unconfirmed. Only another cluster name shows that a seed is foreign.

**Rejected.** An equal cluster name is no proof, because two clusters from the same manifests can have one name.

**Cost.** A gateway that reaches its cell only through a proxy, which the list lacks, still cannot use its seeds. It answers 503 and logs why. So does a gateway of one unnamed cell with a seed of another cluster, for new client IDs and unknown sessions.

**Tests.** `TestSeedMayListAddressOfConfiguredName` and `TestUnverifiedSeedConfirmsNoTable` fail without the fix.
