# One refused connection counted as a crash

**Found by** an independent model-run check of the core.

**How it showed.** Owner and buddy were frozen for 9 s, and a firewall reset connections to them during the first second. The session got `session_lost` when their registrations expired, in 3 of 3 runs, although both returned. The simulator showed the same for a second of refusals after the expiry, even if the nodes had answered until then.

**Cause.** `Peer.HasEnded` used `IsRefused`, which one refusal sets and only an echo clears. `protection_lost` and the fencing of a gateway used the same test.

**Fix.** All three use `Peer.HasCrashed`. It requires a refusal after the registration has ended, at the end of a series of 5 s. An echo ends the series, and so does a ping that causes no refusal in 2.5 s. `IsRefused` remains as the hint that starts a failover. The transport repeats its report while another incarnation has the peer's address, because it no longer dials that.

**Rejected.** Clearing the flag when a dial connects misses a refusal that a cut follows. Requiring only a refusal after the expiry would still accept a short one at that time.

**Cost.** A final error comes about 5.2 s after a crash instead of 4 to 5 s, and 5 s after the crash of a node that was frozen before. If a machine goes off the network within 5 s of its process's crash, it counts as powered off.

**What remains.** A member that has had nothing but refusals from an unregistered node, such as a new gateway, does not wait for 5 s. Otherwise each request for a lost session would wait that long on such a gateway, which `TestNewGatewayReportsLoss` forbids.

**Test.** All three cases of `TestShortRefusalLosesNoSession` failed before. `TestLostSessionStaysLost` had provoked its verdict with one refusal, and now repeats it.
