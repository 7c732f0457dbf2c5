# Fan-in that does not grow

## Problem

Behind a round-robin balancer, a conversation's later turn reaches any gateway, and streams from the node that holds
its context. So every gateway has streams from nodes all over the fleet. A gateway and a node share 8 streams in three
cells, 1.6 in a fleet of 2,000 nodes, and 0.3 in one of 10,000. Nearly every token then has a packet of its own, and the
pings of each pair come on top. A cost model of release 369a5d5 gave 19 million packets a second for 2,000 nodes, of which
the clients' own are not part.

## Options

| | Design | Built | Verdict |
|---|---|---|---|
| 1 | Direct connections, with [one frame a step](cost-of-a-step.md) | Yes | Stays for up to eight gateways, and as the fallback |
| 2 | As 1, but a node with many gateways sends several steps in one frame | Commit SPARSE_COMMIT | Rejected: every gap grows by four to seven steps |
| 3 | Forwarders pass whole frames between nodes and gateways | Yes | **Chosen** |
| 4 | Forwarders run the calls: a gateway hands each request to a gateway of the cell | No | See below |
| 5 | Nodes are the relays | No | A node has one busy thread and a link budget, and would carry the inputs of 20 others. |

**Why not 4.** It would also remove each gateway's registration in each etcd, and one frame header for each token. But
permits, leases, the claim of a turn and the erasure of an unstored one all belong to the gateway that a node sees. Each
would need a second protocol between the two gateways, for the case that the forwarder fails and the client's gateway
does not. With 3, that failure is a lost frame, which the protocol already handles, so nothing about bills, keys or
quotas changed.

## The design

Package `forward` is a `link.Network` below the link layer. A *bundle* takes the place of a frame on a connection, and
holds frames with their source and destination.

- **Who forwards.** The cells take turns to pick the remaining gateway that they rank first by a hash of its name. So each
  gateway forwards for one cell, and shares differ by at most one. Ranges of a sorted list would be as even, but each
  restart would shift them all. Plain rendezvous hashing would leave some cell with one or two gateways.
- **The gateway selects, the node follows.** A node answers along the path of a gateway's latest frame, so it needs no
  list of cells. After 1.5 s without a frame it dials the gateway itself.
- **Only tokens and pings wait.** A forwarder sends every 20 ms, which is a step of a fast engine. Any other message,
  and a node's next frame after one, leaves at once. That second rule covers first tokens, the reading of a backlog and
  the echo of a hint without decoding any of them.
- **A refused connection is passed on,** because that is how a crash is noticed at once.

## What failed on the way

- **The ordinary failure detector was too tolerant for a forwarder.** It accepts a round trip of 400 ms, but a lease
  crosses a slow forwarder twice. In the simulator, streams then stood still for over 3 s. A forwarder now has a probe of
  its own, with a limit of 150 ms.
- **A timeout of 1 s before direct connections ended turns.** A node keeps an unstored turn for 1 s after it has sent the
  last event, which a frozen forwarder can swallow. That was 3 of 2,000 seeds. The timeout is 0.6 s, and a forwarder pings
  its nodes often enough to report within 0.5 s that it reaches none.
- **Flow control never ended.** After one stall of a gateway, a node kept one message in transit for each stream for as
  long as a round trip exceeded a step, which through a forwarder it always does. 80 tokens then came in 46 messages.
- **A slow forwarder must not lead to direct connections.** If all look slow, the cause is probably the gateway itself,
  and five times the packets would finish it. This was reasoned, not observed.

## Simulated

`go test -tags long ./internal/testtools/sim/cellsim -v -run 'FanIn|Forwarders'` runs one full cell: 125 nodes with 150
streams each, and the real router of every gateway in the fleet. Packets are those between nodes and gateways, and between
gateways, without TCP's own acknowledgements.

| Nodes; gateways | Packets a token, direct | Forwarded | Bytes a token, direct | Forwarded | A node's gateways, direct | Forwarded |
|---|---|---|---|---|---|---|
| 375; 18 | 0.161 | 0.055 | 19 | 33 | 18 | 6 |
| 2,000; 96 | 0.694 | 0.076 | 32 | 73 | 96 | 6 |
| 10,000; 480 | 1.280 | 0.126 | 47 | 114 | 328 | 6 |

The longest gap grew from 25 to 44 ms. With 96 gateways, a forwarder's crash made it 110 ms, and its freeze 292 ms.

The protocol's simulator ran 4,000 seeds with forwarders and any fault, and 4,000 with one of ten faults of a forwarder,
under all its checks. None failed.

MEASURED
