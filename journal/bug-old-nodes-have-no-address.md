# A new gateway could not report the loss of old nodes

**Found by** an independent model-run check of upgrades.

**How it showed.** Owner and buddy ran 6a90e0b and crashed, and their gateway restarted 7 s later. The session got `session_unavailable` for 10 minutes, where `session_lost` is due within 10 s.

**Cause.** A refused connection is [the proof](bug-final-error-without-proof.md) that an unregistered node has ended. The roster entries of that release have no address, so the gateway could not dial the nodes.

**Fix.** A starting gateway reads the address from the node's last registration in etcd's history. It bisects the revisions after the roster entry's, with about 20 reads of one key.

**Rejected.** Treating such a node as ended would again lose healthy sessions during a partition between nodes and etcd. A watch from the entry's revision blocks etcd's writes while it replays them. Adding the address to the entry while the node runs would break that release's comparison when it marks itself as drained.

**What remains.** Coordinators keep 3 to 6 minutes of history. A gateway that starts later than that after the crash, while the nodes are still down, waits for their restart or for 10 minutes. The address then exists nowhere.

If those nodes live and have only been cut off from etcd for all that time, that gateway wrongly ends their sessions after its 10 minutes. It cannot tell the two cases apart. Without the timeout, the sessions of old nodes that are gone for good would get 503 for as long as that gateway runs, since it does not see `tandem forget`. We judged that case far more common, and kept the timeout. Both end with the upgrade.

**Cost.** At most a second at a gateway's start, and only while the roster lists such nodes.

**Tests.** `TestDepartedNodeHasAddressOfItsRegistration` and the script `old_nodes_have_no_address`. `TestDepartedNodeHasAddressAfterCompaction` and `TestNodeWithoutAddressDoesNotExpire` are expected to fail.
