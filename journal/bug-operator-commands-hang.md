# Operator commands hung, or reported a false success

**Found by** independent model-run checks of the operator's tools, and by reading the other commands.

**Symptom.** `coordinator defragment` never returned if a coordinator crashed meanwhile. `tandem drain` exited with 0 after a gateway's timeout had ended its streams.

**Cause.** etcd's client waits for its endpoint to return, and `defragment`, `snapshot` and `sessions delete` had no deadline. The gateway only logged its timeout.

**Fix.** No fixed deadline suits both a crash and 8 GiB, so `defragment` and `snapshot` probe the coordinator and give up after 10 s of silence. A limit of 30 minutes covers a stalled disk. `sessions delete` ends after a minute without an answer. A gateway reports its timeout to `tandem drain`. Its own exit code stays 0, or systemd would start it again.

**Cost.** None.

**Tests.** `TestDefragmentFailsIfMemberStops`, `TestDeletesEndIfGatewayIsSilent`, `TestDrainFailsIfGatewayEndsStreams`.
