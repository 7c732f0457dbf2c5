# Pairing: one owner, one buddy, etcd as the arbiter

> **Partly replaced** by [core-redesign.md](core-redesign.md): a session has a third copy, and a buddy acknowledges a token before its block arrives.

## Problem

A session's state is 410 MB and changes 40 times a second. It has to survive one node, and the survivor has to continue within 100 ms.

## Options

Decided on paper; the figures are computed unless marked.

| Option | Copies | Why not |
|---|---|---|
| Raft or Paxos group for each session | 3 | Twice the traffic and half as much memory again to tolerate the same single failure |
| An external store (Valkey, NATS) | 2 to 3, none on a node that can generate | The heir must fetch 410 MB first: 3.3 s at a tenth of 10 Gbit/s |
| Replay the tokens on another node | 1 | 10 s of prefill for one context, and a node has 150 |
| Primary and backup, with membership changes arbitrated by etcd | 2 | Chosen |

The last is PacificA's split: data goes primary to backup, all replicas acknowledge, and a separate consensus service owns the configuration. We read MIT's reading-group summary of the paper (dsrg.pdos.csail.mit.edu, 2013), not the paper itself. Holding output until the backup has the state that produced it is Remus's rule; its abstract gives checkpoints as often as every 25 ms, which happens to be our token interval. Unlike Remus we ship a hundred bytes a token, not dirty pages, and so the hold is one round trip.

## Decisions inside it

**The log is a byte string.** The first sketch had columns (tokens, texts, checksums) and a delta type for each. As one append-only encoding, replication is "offset and bytes", a prepared log is a slice that costs nothing to take, and a gateway is sent a range of the same bytes. The price is a parse on the receiving side.

**What is overwritten is not in that string.** Engine state, cursor, delivered offset and the gateway list travel with each `Append`. With attachments as log entries, a client that reconnects in a loop would grow the log without bound. So acknowledgements name an append index rather than an offset, and an empty append doubles as the proof of ownership before a reply.

**A buddy postpones an append until its block has come.** Applying at once and only delaying the acknowledgement is simpler, but the buddy's log would then name a block that it lacks, and one takeover in a few would recompute it.

**Input is the exception.** A long prompt's blocks take seconds. If its appends waited for them, a cancel or a status request would queue behind them. They are applied at once, and the first token waits for the blocks instead. No output depends on those blocks yet, so even an engine without exact rebuilds may recompute them, and the log then takes the new checksums.

**Loss is detected by the protocol, not reported by the transport.** Each frame names its predecessor. A gap, for whatever reason (reset, full queue, simulated drop), makes both sides repeat what is unacknowledged. The alternative, connection events, would have left the simulator unable to test the real recovery path.

## Where we depart from the [starting design](README.md)

- CBOR instead of protobuf for control messages. It has the same numbered optional fields, needs no code generator, and lets the state machine use the same structs as the wire.
- A candidate may drop a prepared log when its proposer aborts the attempt. Without that, a proposer that unseals leaves the log on the candidate forever, since the record never moves.
- Checksums are 64-bit XXH3, not CRC-32C. They also decide whether a returning node's block belongs to a forked tail, and a fleet holds billions of blocks.
