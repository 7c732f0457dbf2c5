# Framing of tokens

> **Partly replaced** by [core-redesign.md](core-redesign.md), which removed the delta encoding.

## Problem

A token cost 113 bytes of `Append` and `Ack`: 64 of engine state, 12 of log entry and 37 of
framing. Beside a 4 KiB share of a block that is little. On a cluster scaled down 64 times it
took 39% of the link budget, and left too little for logs after a failure ("Violation C" in
[independent-check.md](independent-check.md)). The engine's state and blocks are opaque, so
only the framing can shrink.

## Options

| Option | Framing, bytes a token | Decision |
|---|---|---|
| Full messages | 37, measured | Before |
| No state: flags in the kind byte, zero fields left out | 33, computed | The two UIDs alone take 16 |
| The session protocol assigns handles, and the buddy derives the counters from its log | about 6, computed | Not built. Every check of the simulator and the fault suite would have to repeat the buddy's logic to know what an `Ack` names. |
| The link encodes each message against the session's previous one (**chosen**) | 4.6, measured | The state machines and the checks still see full messages |

`wire/delta.go` binds a slot to a UID and an epoch, and predicts the next message: index,
cursor and delivered offset one higher, the log offset after the last entries, the rest
unchanged. A tag names the fields that differ. Sessions come in the same order at every step,
so the slot index is predicted too, which also saves the encoder's map lookup. What remains is
two tags and two lengths.

**Wrong guess:** the length of the engine's state was to be predicted as well. A receiver that
has lost the slot could then not find the end of the message.

## Why a slot cannot name another session

The receiver keeps its slots only across consecutive frames that it has read completely. A slot
that it has was therefore bound and updated by the same messages as the sender's. After a gap
it has none, and skips deltas. The gap is reported as a loss, upon which the sender binds again
and the owner repeats its appends, as it did before. A late or repeated frame, which a relay
produces, does not touch the slots. No acknowledgement of a binding and no generation number is
needed.

The price is that one lost frame also loses the appends and acks of the next round trip. TCP
loses frames only when a connection breaks.

The sender frees all slots every 5 s, so the link need not know when a session ends. That costs
0.2 bytes a token (computed).

## Result

Measured with counters in `link.Peer.Send` that were not committed, over 10 s of
`tandem bench --nodes 8 --streams 1200 --start-rate 1500 --warmup 2s --duration 21s --block-size 1024`.

| Bytes | Before | After | The budget assumed | It assumes |
|---|---|---|---|---|
| `Append`, with 64 of state and 11.6 of log | 98.6 | 78.8 | | |
| `Ack` | 14.0 | 1.3 | | |
| Both | 112.6 | 80.2 | 110 | 82 |
| A token's share of its block's header and packet (computed) | 7.6 | 7.6 | 0 | 8 |
| Frame header, 0.095 a token | 37.9 | 35.9 | 36 | 40 |

The budget had underestimated all three. It now leaves room for explicit slot indices, and for
header counters that grow with uptime and context size. Merging the header's flags gave its 2
bytes.

At scale 64, 171 streams take 1.04 MB/s of the 1.95 instead of 1.26, without frame headers. That
leaves 0.74 MB/s of 0.91 *B* instead of 0.52 (computed). Of a token's 152 bytes, 140 are now
block, state and log.

## Left alone

All gains are computed.

| Idea | Bytes a token | Why not |
|---|---|---|
| Variable-length block header, 23 bytes instead of 44 | 1.3 | The transport reads a fixed prefix and then the block directly into its memory |
| Frame header as a delta | 1.9 | The header must be readable after a loss, since it reports the loss |
| Instants in microseconds | 0.3 | They are also sequence numbers |
