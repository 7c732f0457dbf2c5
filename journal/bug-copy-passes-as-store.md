# A copy passed as the store

**Found by** model-run checks. Nodes with a copy of the directory, or with a bucket of the same name on another server, confirmed turns that no gateway could read, while the status was healthy. Up to 14 of 20 sessions lost their last turn.

**Cause.** Members compared the stores' names: a directory's `identity` file, or a bucket and prefix.

**Fix.** Each member writes a witness into the store, with the IDs of the members whose witnesses it has seen there. Gateways look for all members, and eight nodes, the anchors, for the gateways. An ID is drawn at the start, so finding one's own proves that writes pass both ways. A member's requests wait until it has found its ID in the witness of a member that has had such a proof; a node needs a gateway's. If nobody has had one, a gateway needs all anchors, or most of them and all other gateways. After about 5 s without a proof, a member counts its store as unavailable and names the problem in the status, and a node hands waiting sessions over. The names are unchanged, and decide alone beside a gateway of 5be62f35.

The first version had witnesses of gateways only, with the IDs that they saw in etcd. A model-run check broke it in three ways within minutes. A second `rsync` brought the witness to the copy, and nodes confirmed turns there. A gateway on a copy took the store for proven once it was the only registered one, as after the other's freeze. And a restarted gateway was refused while the only other one could not reach the store.

A proof alone did not pass the first script, in which the operator goes on to move all members to the outdated copy: the nodes with the original had rightly confirmed turns, and evicted their sessions. So a node now evicts only out of need while a peer cannot use its store. That narrows the mistake, and does not make it safe: only the documented move copies everything.

| Rejected, on paper | Why |
|---|---|
| A random ID in each bucket | A copy has it too. |
| A check at the start only | Members that start together have nobody to ask. |
| Any node and gateway that see each other | Both may run on the one machine with the wrong mount. |
| The oldest gateway decides | A gateway on a copy becomes the oldest during a rolling restart. |

**Cost.** A gateway sends a HEAD request for each member, and writes once a minute and when members join. A node writes twice at its start and once an hour. After a start of all members, the first stored request waits for about six round trips to the store. A gateway that starts after a crash of all other members waits for their registrations to end, up to 5 s. One that starts without etcd's quorum, or while the store refuses writes for another cause than space, does not read the store until that has ended.

**Tests.** Those of `store/witness`.
