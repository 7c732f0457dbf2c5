# Fencing and failure detection

## Problem

A suspected owner may be alive. Its bytes must not reach a client, and two owners must not deliver at once, yet a crash should cost no timeout.

## Options for exclusion

| Option | Pause after a crash | Verdict |
|---|---|---|
| etcd lease for each node | At least 1 to 2 s, the shortest lease that etcd grants | Too slow, and an etcd outage would stop healthy pairs |
| The successor always waits out the owner's lease, as in PacificA | The lease | A lease short enough for 100 ms expires under ordinary scheduling delay |
| Tell the attached gateways; wait for the lease only if one does not answer | One round trip | Chosen |

Bytes are safe without any lease: a sealed buddy acknowledges nothing, so a former owner can only send tokens that the successor has too. Because the lease is off the usual path, it can be long (500 ms) and never fires by accident.

## Where we depart from the [starting design](README.md)

**The gateway's lease uses an echo, not silence.** "Drop the attachment after a lease of silence" does not bound the age of a frame: frames that are each delayed a little more never leave a gap. A frame that echoes the gateway's own clock reading was sent after that reading, which bounds its age without synchronized clocks. The successor's wait is the sum of both leases.

**A lapsed lease rewinds the stream instead of detaching it.** A gateway that falls 600 ms behind would otherwise repeat a request for every stream, each with a round trip to a buddy, just when it is overloaded. It now asks the owner to resend from its cursor, which the owner does only under its own lease.

**"Go through the buddy" means relaying frames.** The alternative was to ask the buddy to take over. With two gateways that each reach one member, ownership would then alternate forever, and a gateway's fault would cause a failover of a healthy node. Frames have sequence numbers, so sending them along both paths needs no further logic.

## Detection

The first sketch counted any frame as a sign of life. A node that can send but not receive then looks healthy to its buddy forever, and cannot act itself. Progress is therefore a newer echo.

A stalled process must not blame its peers. Rather than a health score, all timeouts use a clock that advances at most 50 ms between two runs of the state machine. After a 60 s pause it has moved 50 ms, and under CPU starvation it slows down by itself.

Backoff counts only silences shorter than four timeouts, and starts at the second. A longer timeout would not have prevented the others, and would only lengthen the next real failover.
