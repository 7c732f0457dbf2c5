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
| 2 | As 1, but a node with many gateways sends several steps in one frame | Commit ae5a27c | Rejected: every gap grows by four to seven steps |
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

## Measured

A fleet does not fit one machine, so real processes ran a slice of one cell, on a guest with 32 AMD EPYC vCPUs: 62 nodes with
50 chat streams each, mutual TLS, 256-byte blocks, and two forwarders. A temporary patch made the gateways assign forwarders
as if there were 3, 16 or 80 cells, and there were 6, 32 or 160 gateways. A node then shares as many streams with each
gateway and each forwarder as in the fleet. Every conversation started through a random gateway (`--opening-gateways`).
The build also [held acknowledgements](one-frame-a-step.md) for the next step's frame, which has since been removed. Without that, nodes
exchange more packets at every size, so the ratios below would be lower.
Packets are TCP segments. Cells are three alternating runs.

| As in | µs a token | Gateways' part | etcd's part | Packets between members | All packets |
|---|---|---|---|---|---|
| 3 cells | 85, 99, 101 | 18, 20, 21 | 5, 5, 5 | 0.46, 0.48, 0.48 | 2.48, 2.46, 2.48 |
| 2,000 nodes | 97, 112, 97 | 23, 28, 25 | 8, 8, 8 | 0.50, 0.59, 0.63 | 2.54, 2.61, 2.22 |
| 10,000 nodes | 144, 132, 147 | 59, 54, 59 | 17, 15, 18 | 0.67, 0.67, 0.72 | 2.81, 2.77, 2.94 |
| 2,000 nodes, direct | 130, 122, 149 | 45, 42, 51 | 7, 7, 8 | 1.35, 1.37, 1.39 | 3.41, 3.43, 3.42 |

| Over three cells (goal: 1.25) | CPU | All packets | Packets between members |
|---|---|---|---|
| 2,000 nodes | 1.14, 1.13, 0.96 | 1.03, 1.06, 0.90 | 1.09, 1.24, **1.33** |
| 10,000 nodes | **1.71, 1.33, 1.46** | 1.13, 1.13, 1.19 | **1.45, 1.40, 1.52** |

The 99th percentile of the gaps was 42 to 61 ms with forwarders, and 36 to 42 without. In the third round the guest's host
was busy.

The slice errs in both directions. Its nodes have a third of their streams, so their part is about twice a full node's,
which flatters the ratios. But each gateway is a whole process for what would be one of its 16 or 80 routers, with half that
router's streams, so the growth is at least doubled. **Computed for full members,** from 50 µs a token and half the growth:
about 1.1 at 2,000 nodes, and 1.3 to 1.6 at 10,000.

An earlier series with 125 nodes nearly saturated the guest. It compared the three designs as in 2,000 nodes:

| | µs a token | Packets between members | Gap at p90, ms |
|---|---|---|---|
| 1. Direct | 102, 108 | 1.63, 1.88 | 35, 45 |
| 2. Several steps in a frame | 92 | 1.32 | 123 |
| 3. Forwarders | 87, 91, 82 | 0.83, 1.02, 0.75 | 50, 59, 42 |

As in three cells, direct connections took 82 to 92 µs and forwarders 76 to 78. So forwarders are already the cheaper design
there. Design 2 disappoints, probably because it does not reduce the pings. In that series, no run with 160 gateways passed on the
saturated guest, and one with 32 gateways and forwarders failed for a cause that was not
kept. One of the overloaded runs reported wrong output. The load generator then counted a chat completion's error event as
that, which is fixed, but the run's samples were lost, so it is not proven to be the cause.

## What remains

**At 10,000 nodes the goal is missed for CPU.** What grows is no longer the tokens' path, but what each gateway does for
each cell: a probe of etcd's quorum every 300 ms, a registration, and pings to 16 preferred nodes and to each stream's
followers. etcd pays about 10 ms a second for each gateway and cell, and an idle gateway 7 ms for each cell. The next step
is to let a forwarder's answers carry its cell's quorum and load, so that the others need neither probe nor ping.

Giving all routers of a gateway one clock, so that their ticks share a wake-up, gained nothing: an idle gateway with 16 cells
took 105, 122 and 111 millicores against 115, 96 and 125.

## The fleet's rehearsal

`benchmarks/rehearse.sh fleet` ran with 2 cells, 12 nodes, 9 gateways and 108 streams, in 24 network namespaces on four
cores of a busy machine. All 477,000 tokens were right through the layout's six faults, no session left a healthy node, and
the longest pause was 968 ms. It missed two goals, probably for lack of CPU: a crash added 356 ms, and a first token in the
ramp took up to 5.8 s.

## Fewer requests for each cell

Counted from the code, a gateway sent each cell's etcd 10.5 requests a second: 3.3 probes of the quorum, 1.2 for its registration, and three for
each of two watches. With 80 cells it now sends 5.7.

- **The watches share their check for a lagging coordinator,** which saves two.
- **Each healthy cell adds 25 ms to the interval of the probes,** from 300 ms to 2 s. A cell gets a smaller share of the creates too, so an outage
  delays as many of a gateway's as before, but each for longer.

Letting a forwarder report its cell's quorum was rejected on paper. A gateway would still have to confirm a bad report, which takes over a second
too, and to notice its own partition from that etcd. The pings to a stream's followers stay, because they keep the route along which a successor fences the gateway.

These are three alternating runs of `tandem bench --nodes 240 --cells 80 --racks 3 --gateways 6 --streams 240 --block-size 256` on 32 vCPUs. The changes were not timed separately.

| Cores | Before | After |
|---|---|---|
| etcd | 6.4, 5.8, 5.5 | 4.2, 3.7, 4.4 |
| Gateways | 4.3, 2.4, 3.4 | 3.0, 2.2, 3.2 |
| Nodes, which should not change | 7.9, 8.8, 7.7 | 6.7, 6.2, 7.1 |

The host was busier in all runs before the change, so etcd's gain is nearer 15% than 30%. **The slices were not run again,** and 1.46 remains the last
measured ratio for 10,000 nodes. Halving etcd's growth would make it about 1.4 (computed).
