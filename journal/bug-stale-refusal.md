# One refused connection counted as a crash

**Found by** an independent model-run check of the core.

**How it showed.** Owner and buddy were frozen for 9 s, and a firewall reset connections to them during the first second. The session got `session_lost` when their registrations expired, in 3 of 3 runs, although both returned. The simulator showed the same for a second of refusals after the expiry, even if the nodes had answered until then.

**Cause.** `Peer.HasEnded` used `IsRefused`, which one refusal sets and only an echo clears. `protection_lost` and the fencing of a gateway used the same test.

**Fix.** All three use `Peer.HasCrashed`. It requires a refusal after the registration has ended, at the end of a series of 5 s. An echo ends the series, and so does a ping that causes no refusal in 2.5 s. `IsRefused` remains as the hint that starts a failover. The transport repeats its report while another incarnation has the peer's address, because it no longer dials that.

**Rejected.** Clearing the flag when a dial connects misses a refusal that a cut follows. Requiring only a refusal after the expiry would still accept a short one at that time.

**Cost.** A final error comes about 5.2 s after a crash instead of 4 to 5 s, and 5 s after the crash of a node that was frozen before. If a machine goes off the network within 5 s of its process's crash, it counts as powered off.

**Test.** All three cases of `TestShortRefusalLosesNoSession` failed before. `TestLostSessionStaysLost` had provoked its verdict with one refusal, and now repeats it.

## A member without a history did not wait

**Found by** an independent model-run review of that fix.

**How it showed.** A gateway forgets a peer that it has not used for 10 s. About 15 s after all replicas went silent, one refused dial therefore gave `session_lost`, and so it did on a new gateway.

**Cause.** The fix exempted a member that had seen nothing but refusals, so that a new gateway could report a loss within 3 s. A series also counted the time in which nobody dialed, so two short refusals 5 s apart completed it.

**Fix.** Every member needs 5 s of refusals, and an interval without a dial does not count. A node that may propose `protection_lost` dials the nodes that departed earlier while it still waits for the session's other members, so the two waits overlap.

**Rejected.** Keeping the history of forgotten peers leaves the bug on new gateways, and on those that never used the node. Restarting the series after an interval without a dial would discard the 4 s that a gateway observes before a registration expires, and delay the sweep's verdict to 12 s.

**Cost.** On a gateway that has not dialed the crashed nodes yet, the first requests for their sessions wait about 5 s for `session_lost`, instead of under 1 s. If that gateway is the sweeper, it marks sessions without a client about 12 s after the crash instead of 7 s.

**Tests.** `TestShortRefusalToIdleGatewayLosesNoSession` and `TestEarlierCrashDoesNotDelayProtectionLost`. `TestNewGatewayReportsLoss` required the verdict after 3 s of refusals, which a gateway cannot tell from a firewall's 3 s. It now forbids the verdict at 3 s and requires it at 7 s, before the request times out.

## The wait also delayed handovers

`TestRollForwardAndBack` paused a stream for 3.5 s in one of two runs. The fix had made a new owner require the same 5 s before it counted a departed gateway as fenced. After a gateway's restart, each handover therefore waited 1.1 s for its lease, and three drains a second apart added up.

That part is undone: a gateway that has no registration and has refused a connection is fenced at once. If it lives after all, it could deliver the former owner's saved events until its lease ends. The test is `TestDepartedGatewayDelaysNoHandover`.
