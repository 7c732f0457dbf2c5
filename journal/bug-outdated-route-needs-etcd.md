# A next turn waited for etcd after a rolling restart

**Found by** an independent model-run check, as a turn that waited for a whole outage of etcd, and confirmed in the simulator.

**How it showed.** A gateway served a session, all nodes restarted one after another, and then etcd lost its quorum. That gateway refused the next turn with a retryable error, although the session's owner was healthy.

**Cause.** The gateway had cached the record from before the restarts. `locateSession` asked the preferred nodes only without any record, and otherwise that record's replicas, which no longer existed.

**Fix.** It also asks them once a client's request has waited for longer than an election, and each replica is unregistered or has denied the session.

**Cost.** That first turn starts after 1.4 s. Each such request sends a message to every preferred node every 250 ms, as on a gateway without the record. Running streams and sweeps send none, so the loss of a rack causes no burst. We have not measured it at scale.

**A second fix.** A request was still refused after a failed read if the recorded owner had denied the session. The gateway now first asks one member of etcd, which needs no quorum, as it does without any record. No swap succeeds without a quorum, so that answer is normally current. The transcript `outdated-routes` covers it.

**What remains.** If no member of etcd answers at all, the request can be refused with 503.

**Test.** `TestOutdatedRouteNeedsNoDirectory` failed without the fix.
