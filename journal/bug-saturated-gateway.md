# A saturated gateway stopped all of its streams

**Found by** the [run on 2,000 nodes](copy-congestion.md#overloaded-gateways), which collapsed during its ramp. Its first symptom was that nodes suspected their gateways after 4.4 s. `cpu_shortage`, with 24 nodes and a gateway on one core, has the same first symptom.

**Cause.** Events had no flow control towards a gateway. One that fell 600 ms behind had to discard every event, because its lease had ended, and asked for each stream again once for every discarded message. It also suspected all nodes, searched for relays and read every record. All of that lengthened its backlog.

**Fix.** Once a gateway has not echoed an owner's events for 250 ms, each reader has only one message in transit, and the next carries all tokens since. A gateway also refuses new sessions while consecutive round trips to most of its nodes queue for over 200 ms.

**Cost.** Behind such a gateway, a stream's tokens arrive in batches, and new sessions are refused. Neither was measured on a large cluster.

**Tests.** `TestSaturatedGateway`, `TestSaturatedGatewayRefusesSessions` and `TestBacklogMeter`.
