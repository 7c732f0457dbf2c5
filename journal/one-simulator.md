# One simulator for seeds and for the fleet

The fleet had [its own simulator](fleet-simulation.md), which ran members in parallel, shrank logs, and checked no token. The pauses that real logs cause were therefore invisible to it.

| Option | Result |
|---|---|
| Port it to the new core | Not built. It would stay a second engine, network and directory, without the safety checks. |
| Make the seeded simulator parallel | Not built. Its checks share state across members, and memory limits a run before time does. |
| Run the seeded simulator at fleet size | Chosen. It needed one packet for each answer of blocks, slices instead of maps for blocks, and batched changes of the membership. |

    GOMEMLIMIT=32GiB go test ./internal/testtools/sim -run TestFleet -v -timeout 0 \
        -fleet dense -fleet-nodes 2000 -fleet-racks 50 -fleet-sessions 2

Sessions come from package `workload`. Every token is verified and every message passes the simulator's checks. On Dense, the first 32 sessions, at whose nodes the faults aim, also pass `test/history`, the fault suite's checker. That checker keeps every message and knows only the session API, so on Agent it sees only the failovers.

## What was scaled

- **Density.** A session of 100,000 tokens takes 6.2 MB of live heap: 3.9 MB in its three nodes (log, tokens and block index) and the rest in the checks. 300,000 would take 1.9 TB. So 2,000 nodes ran 2 sessions each (40 GB resident, 15 minutes), and 150 sessions a node ran on 24 nodes (33 GB, 5 minutes).
- **Blocks** count as 256 bytes unless stated. Logs, the token rate and all timers are real.
- Agents start at a random turn, one for each node. First inputs are exempt from the prefill rate.
- The network takes 0.1 to 0.2 ms, etcd 4 to 12 ms at any load, and an engine step 1 to 9 ms. **CPU time and etcd's throughput are not modelled**, so these are the protocol's pauses, and lower bounds of real ones.

## Results

All are simulated, one fault of each kind, at least 2 s apart. Each cell is the longest gap of any stream, then the time until every affected session had two complete copies, in milliseconds. The second crash hits the successor. The cutoff is a silent power loss, and the rack crashes. There are 50 racks, or 8 with 24 nodes.

| Workload, nodes × sessions | No fault | Crash | Second crash | Cutoff | Rack | Peers of a node, median / most |
|---|---|---|---|---|---|---|
| Dense, 200 × 2 | 34 | 34, 20 | 41, 20 | 160, 145 | 47, 25 | 101 / 111 |
| Dense, 2,000 × 2 | 36 | 35, 20 | 41, 20 | 172, 170 | 50, 25 | 102 / 115 |
| Dense, 24 × 150 | 33 | 47, 25 | 49, 240 | 183, 165 | 82, 2,050 | 23 / 23 |
| Agent, 200 × 1 | 33 | 41, 20 | 44, 180 | 148, 970 | 41, 180 | 104 / 115 |
| Agent, 2,000 × 1 | 35 | 43, 20 | 50, 20 | 175, 1,575 | 48, 330 | 106 / 207 |
| Agent, 200 × 1, 64 KiB blocks | 33 | 38, 325 | 40, 9,820 | 152, 1,115 | 39, 4,985 | 103 / 115 |

On Dense a node's share of all frames is the same at both sizes, 538 and 535 a second, and a gateway has 60 peers. On Agent it is not: a gateway has 130 peers at 200 nodes and 273 at 2,000 after a few seconds, because lookups and continuations go to any node. Of 874 turns during the faults at 2,000 nodes, 842 continued their session; 6% of the workload's turns are branches or regenerations.

**One run failed.** Agent on 2,000 nodes with 64 KiB blocks never finished its setup. All agents started cold within 20 ms; first tokens took up to 45 s (median 0.2 s), and 7 sessions still lacked a third copy after 52 s. The 9.8 s after the second crash at 200 nodes is probably the link's limit: the new standbys had had only 2 s.

The failure repeats on 400 nodes, with 31 s. Nearly every waiting agent's owner or buddy was using its whole budget, which carries 27,000 tokens of blocks a second. One node owned ten agents with 828,000 tokens, where the mean is one agent. Prefix affinity concentrates them: with shared system prompts, the busiest node got 8 agents and 221 got none; without, 3 and 122. A gateway counts the unknown load of a holder as 0, and load counts turns, not their input. A [later entry](fleet-preparation.md#agent) fixes it. The setup exempts these inputs from the prefill, which would take longer than the link.

## 300,000 sessions

Sharing log bytes between simulated nodes was not built. The block index would still take 300 GB, and each simulated second has 12 million tokens. Instead, every node has 150 running sessions, but **those that no fault hits have one token and generate nothing**. They have slots, buddies, standbys, readers and records. Before a fault, all sessions that the victims own or back start to stream at 40 tokens a second, and some get 100,000 tokens. docs/testing.md has the command.

The cutoff now drops packets. etcd serves 20,000 requests a second in one queue, without priorities or timeouts, and an election takes 600 ms. That rate is an assumption, a quarter of what [one machine](etcd-priorities.md) reached. Each row is one fault on 2,000 nodes, against a longest gap of 33 ms without one.

| Dense | Sessions hit | Given 100,000 tokens | Longest gap, ms | Two copies, ms | Requests to etcd |
|---|---|---|---|---|---|
| Crash | 260 | All | 58 | 40 | |
| The successor's crash | 214 | All | 48 | 35 | |
| Cutoff | 215 | All | 158 | 140 | |
| Rack | 10,798 | 600 | **788** | 770 | 33,450 |
| Rack's power loss with etcd's leader | 10,893 | 600 | **2,895** | 2,880 | 49,370 |
| The same before swaps omitted their read | 10,394 | 1,000 | **2,457** | 2,485 | |

The first three rows also precede that change. In both rack faults, etcd gets 3 to 4.5 requests for each session that needs one swap, and their queue sets the pause. We did not break them down. The real client sends swaps first, so the model may overstate this. About a tenth of the sessions left the victims while their streams were started. The runs took 23 to 42 minutes and 21 to 26 GB.

**Agent failed its last fault.** With one agent on each of 2,000 nodes, the longest gaps were 34, 34, 156 and 41 ms for the first four. During the loss of the rack with the leader, one client's wait exceeded 3 s. It had begun before that fault, so it may be the prefill of a long input; [it was](fleet-preparation.md#agent). The flags are `-fleet agent -fleet-nodes 2000 -fleet-racks 50 -fleet-sessions 1 -fleet-stalled 0`.

## What 10,000 nodes need

Computed, for 250 racks, 500 gateways and 1.5 million streams.

| Part | At 2,000 | At 10,000 | Need |
|---|---|---|---|
| A node's partners, frames and failover work | 96 partners | The same | Nothing |
| Swaps after the loss of a rack of 40 | 12,000 | 12,000 | Nothing, unless racks grow |
| One change of the membership, under the node's lock | 0.6 ms (measured) | 3.2 ms (measured) | A rack's 40 changes must be applied together, or they stall every node for 130 ms. |
| Watch events of a rolling restart | 8 million | 200 million | Watches through a proxy, or cells |
| Lease renewals | 2,100 a second | 10,500 a second | Cells |
| Records of running sessions | 300,000 | 1.5 million | Cells, or records divided by key among several etcd clusters |
| Creates for Agent, at 30,000 turns a second for each 2,000 nodes, of which 9% start a session or a branch | 2,700 a second | 13,500 a second | Cells; [one machine](etcd-rack-burst.md) reached 7,000 to 15,100. Branches should stay in their parent's record. |
| A gateway's peers on Agent | Up to 2,000 | Up to 10,000 | Cells, or a front end that routes by conversation |

The simplest design is five independent cells of 2,000 nodes, each with its own etcd, and a front end that selects the cell by tenant.
