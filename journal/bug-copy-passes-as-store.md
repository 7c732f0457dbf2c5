# A copy passed as the store

**Found by** model-run checks. Nodes with a copy of the directory, or with a bucket of the same name on another server, confirmed turns that no gateway could read, while the status was healthy. Up to 14 of 20 sessions lost their last turn.

**Cause.** Members compared the stores' names: a directory's `identity` file, or a bucket and prefix.

**Fix.** Each gateway writes a witness, with the IDs of the members that it has seen. An ID is drawn at the start, so no copy from before that has it. A member's requests wait until it has found its ID in the witness of a gateway that uses the store. Gateways that start together accept the store if all see each other there. After 5 s without a proof, a node counts its store as unavailable, hands waiting sessions over, and names the problem in the status. The names are unchanged, and decide alone beside a gateway of 5be62f35.

That alone did not pass the first script, in which the operator goes on to move all members to the outdated copy: the nodes with the original had rightly confirmed turns, and evicted their sessions. So a node now evicts only out of need while a peer cannot use its store. That narrows the mistake, and does not make it safe: only the documented move copies everything.

| Rejected, on paper | Why |
|---|---|
| A random ID in each bucket | A copy has it too. |
| A check at the start only | Members that start together have nobody to ask. |
| Any node and gateway that see each other | Both may run on the one machine with the wrong mount. |
| The oldest gateway decides | A gateway on a copy becomes the oldest during a rolling restart. |

**Cost.** A gateway writes once for each new member and once a minute. A node reads a few witnesses at its start, and when its proving gateway leaves. If all gateways crash and return under other names, stored requests wait for the old registrations, up to 5 s. A gateway that starts without etcd's quorum does not use the store until it has registered.

**Tests.** Those of `store/witness`.
