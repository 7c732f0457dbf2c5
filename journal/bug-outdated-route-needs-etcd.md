# A next turn waited for etcd after a rolling restart

**Found by** an independent model-run check, as a turn that waited for a whole outage of etcd, and confirmed in the simulator.

**How it showed.** A gateway served a session, all nodes restarted one after another, and then etcd lost its quorum. That gateway refused the next turn with a retryable error, although the session's owner was healthy.

**Cause.** The gateway had cached the record from before the restarts. `locateSession` asked the preferred nodes only without any record, and otherwise that record's replicas, which no longer existed.

**Fix.** It also asks them once a client's request has waited for longer than an election, and each replica is unregistered or has denied the session.

**Cost.** That first turn starts after 1.4 s. Each such request sends a message to every preferred node every 250 ms, as on a gateway without the record. Running streams and sweeps send none, so the loss of a rack causes no burst. We have not measured it at scale.

**What remains.** As without a record, a session that has no member among the preferred nodes needs etcd. A request is also refused after a failed read if the recorded owner still runs but has denied the session, and no recorded buddy names a later one.

**Test.** `TestOutdatedRouteNeedsNoDirectory` failed without the fix.
