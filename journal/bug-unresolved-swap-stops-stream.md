# An unresolved swap stopped a healthy pair

**Found by** an independent model-run check of the core.

**How it showed.** A node froze for 0.5 s, and etcd lost its quorum at the failover's swap. Although all nodes were healthy again, 7 to 14 of 40 streams stopped until etcd recovered.

**Cause.** A swap that has timed out may still be applied, so its proposer stayed sealed (rule 4). The proposed epoch would start from the checkpoint in the `Prepare`, and lose every later token.

**Fix.** If the swap has had no result for 500 ms and the suspected member has returned, the proposer keeps that checkpoint up to date instead (rule 27). It repeats the `Prepare` with the index and checkpoint of the latest `Append`. Only after the candidate's answer does an owner commit that `Append`, or a buddy acknowledge it. Each released token is thus on the members of both epochs, whichever record etcd ends up with. The answer also shows that the candidate had not started a later epoch, so leases and replies stay valid. A proposer whose candidate is silent for a second seals again. A candidate of 6a90e0b never confirms, so its streams wait as before.

**Rejected.**

| Option | Why |
|---|---|
| The candidate drops its proposal, and the pair unseals. | If the swap is applied, the record names a buddy without a log, and one crash loses the session. |
| The owner adopts the buddy's proposal as a planned handover. | It must then track a swap that it did not send, and may have an unresolved one of its own. Two extensions need no coordination. |
| Start at the swap's timeout. | That is 1 s in the simulator, but 5 s in production. |

**What remains.** A standby that has proposed to take over from both members does not extend its proposal, so that idle session waits for etcd.

**The changed check.** The simulator took a proposal's length from its first `Prepare`. It now takes each node's length from the `Prepare` that this node has accepted, and still requires every recorded member to have all released tokens.

**Cost.** During such an outage, a token takes one more round trip. `Prepare` and `PrepareReply` have a new optional field.

**Tests.** `TestStreamContinuesDuringUnresolvedSwap`, `TestNextTurnStartsDuringUnresolvedSwap`, `TestFaultDuringUnresolvedSwapLosesNoToken`, two mutants of rule 27, and the script `etcd_fails_during_swap`, whose longest pause is now 0.66 s. `TestInterruptedSwaps` adds the fault to the random ones. A third of its seeds extend a proposal, and none of 34,000 failed.
