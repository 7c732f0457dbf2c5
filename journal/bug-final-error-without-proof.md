# Members ended healthy sessions because of their own view

**Found by** independent model-run checks of the core, of clients' histories and of the operator's tools.

**How it showed.** Each of these gave an irreversible error while owner and buddy were running:

- Links between nodes refused connections for 4 s: 20 of 20 sessions got `protection_lost`.
- The nodes could not reach etcd, and a gateway had forgotten or never seen them: `session_lost`.
- A member watched a lagging coordinator during restarts. A gateway gave `session_lost` for sessions on the new nodes, and a node gave `protection_lost` beside an empty one.

**Cause.** `Peer.HasEnded` was true for a peer that refused connections, even a registered one, and for any silent peer that the membership lacked. Nothing checked the membership itself.

**Fix.** A peer has ended only without a registration. The swap carries what its proposer assumed (`wire.Precondition`). The directory client verifies that with a linearizable read of the nodes and the roster, and the transaction requires that the roster entries are no newer than that read. A refuted proposer learns the nodes that it had missed, so a gateway with an outdated view can dial them.

## What proves each end

| Write | Proof |
|---|---|
| `session_lost` by a gateway | Each member and the standby has answered that it lacks the session, or has no registration (checked by etcd) and also [keeps refusing connections](bug-stale-refusal.md), has drained, has lost its name, was forgotten by an operator or has been absent for 10 minutes. |
| `session_lost` after a restore | The record has another cluster ID, or an epoch below one that the node has seen. |
| `protection_lost` | The other members have ended in the same sense. Each candidate has refused for lack of memory, is shutting down or has ended. etcd checks that no other node is registered. |
| `restore_failed` | The failures of engines that the turn's log counts. No membership is involved. |
| Deletion of a record | A client's request, or the expiry that the owner observes. Both are swaps on the current epoch. A gateway deletes only failed records. |
| Deletion of a member's log | A record from etcd that fails the session or omits the node, or its absence in a linearizable read. |
| Deletion of a standby's log | The owner has dismissed it, or it has no vote, or it [suspects no member](bug-standby-drops-last-log.md). |

A live member of a lost session has thus lost its registration. It reads its records when it registers again (rule 10), and until then gateways check its replies against etcd (rule 17).

**Rejected.** A condition on the revision of the member's watch needs no read, but compares every node's key in each swap, and lets any unrelated registration block a verdict. A digest of the view is not monotonic, so a swap that had timed out could have been applied after its repetition was refuted.

**Cost.** `protection_lost` waits for the registrations to expire: about 5 s instead of 2 s. Each batch of failures reads all nodes' entries. The roster entries of 6a90e0b have no address, which [delayed `session_lost`](bug-old-nodes-have-no-address.md).

**What remains.** Nodes that refuse connections and cannot reach etcd for over 5 s cannot be told from crashed ones. If another gateway still reaches them, its attached streams continue until they register again. Both statements come from reading the code.

**Tests.** `TestOutdatedViewLosesNoSession` (all six cases failed before), `TestNewGatewayReportsLoss`, `TestSwapRequiresItsPrecondition` and `TestRegistrationInvalidatesDelayedSwap`. `TestMisleadingFaults` adds refusing links, lagging watches and the partition between nodes and etcd to the random faults. About 20 of its 300 seeds failed before, and none of 10,000 afterwards. The simulator had excused any member that was ever unregistered, and now also requires a refusal.
