# A silent former standby delayed `session_lost`

**Found by** an independent model-run check of the core.

**How it showed.** A running turn's standby froze and was replaced. When owner and buddy crashed 10 s later, the session got `session_unavailable` for 10 minutes.

**Cause.** A record named a new standby only once the session was idle. `session_lost` needs the recorded standby's end or denial (rule 25), and a silent one gives neither.

**Fix.** A running turn records its new standby too, once the recorded one has been silent for 5 s.

**Failed attempt.** Recording every new standby at once put a second epoch change into the middle of a fault. A stream paused for 3.04 s in `TestLossyRackKeepsNoSession`, and `TestFailoversShareOneRead` counted 51 requests to etcd instead of at most 27.

**Cost.** One swap in the background queue for each running turn whose standby stays silent.

**Tests.** `TestSilentFormerStandbyDoesNotDelayLoss` and the script `silent_former_standby`.

## A standby that crashed and then went silent stayed in the record

**Found by** an independent model-run review of this fix and that of [stale refusals](bug-stale-refusal.md).

**How it showed.** A standby's process crashed, and its machine then left the network. A later crash of owner and buddy got `session_unavailable` for 10 minutes.

**Cause.** The owner left a crashed standby in the record, because a gateway can verify its end. It tested that with `IsRefused`, which stays set, while the gateway needs refusals that continue.

**Fix.** The owner keeps dialing the recorded standby, and records the new one once the refusals stop.

**Rejected.** Recording a new standby after every crash needs no dials, but adds a swap for each running turn to the most common fault.

**Cost.** An owner dials a crashed standby about four times a second, until the turns that record it end.

**Test.** `TestCrashedThenSilentStandbyDoesNotDelayLoss`.

## Silent members cannot be reported as lost

6a90e0b promised `session_lost` within 10 s for an owner and buddy that are silent for 5 s. No final error may rest on a timeout while a copy lives, and the two cannot both hold. Take two runs in which both nodes stop answering at the same moment, one by a power loss and one by a partition that heals after a minute. Until then every other member, and etcd, receives exactly the same messages in both. Whatever ends the first session within 10 s therefore ends the second, whose copies live. The kernel's acknowledgements and ARP tell a frozen process from a dead machine, but not a dead machine from a pulled cable.

So each report comes as early as its evidence does:

| Evidence | Outcome |
|---|---|
| Silence for 7.5 s | The stream ends with the explicit, retryable `session_unavailable`. |
| No registration, and a refused connection or another process under the same name | `session_lost` within 10 s of the crash, or at the restart |
| No registration for 10 minutes | `session_lost`. This is a timeout, kept so that records do not stay forever. |

The same applies if owner and buddy crash while their present standby is silent, since it may have got a vote that no one else knows of. Only a witness of the power loss, such as a fencing device, could shorten the wait.

`TestSilentMembersAreReportedAsLost` requires the former promise, and is expected to fail.
