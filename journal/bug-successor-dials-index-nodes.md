# A successor dialed much of the fleet at once

**Found by** a model-run review of the design. After a failover, the new owner publishes each session's hint to two arbitrary index nodes.

**Cause.** The limit counted hints, 128 in a tick once the node was no longer throttled, and not connections. With 300 sessions among 2,000 nodes, one tick dialed 242 nodes, whose handshakes compete with the pings by which peers judge the node.

**Fix.** A tick examines no further session after two new connections.

**Cost.** At 80 connections a second, a node reaches a cell of 125 nodes in 1.5 s (computed). Until then a hint names the former owner, and a gateway has to find the new one.

**Test.** `TestSuccessorDialsIndexNodesGradually`.

The review also found that any peer's change reconciled all sessions, and shortened their backoff. By reading, that no longer holds: only a watched peer or an arriving partner starts a sweep, a sweep skips the sessions that do not watch that peer, and only an arrival ends a backoff. The sweep still visits every session, in slices.
