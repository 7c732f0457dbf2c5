# Finding the nodes that hold a prefix

## Problem

Most agents resend their whole history. On the Agent workload, 4db5984 prefilled 25 to 28 times the minimum.
Nodes could already share blocks and continue a session, but a gateway had to find that session. The fleet has
about 30,000 such turns a second, and etcd handles 2,000 creates, so the index cannot be there.

## What a gateway can compare

A gateway has no tokenizer, so it hashes the text. The encoded messages do not work: CBOR puts a string's length
first, so a message that grows differs in its first bytes. The signature hashes the fields in sequence instead.

A hash for every 256 bytes would take 13 KB at 100,000 tokens. The signature has four hashes for each power of two
from the start, the last four multiples of each power of two, and the ends of the last four turns: about 70
hashes. It takes 0.34 ms for 400 KB, outside the router's lock. The hash is XXH3. It need not resist attacks,
because index nodes and gateways compare the tenant's name, and the owner compares the tokens.

Keys at fixed offsets, such as 64 and 128 KB, were rejected on paper. With an 80 KB system prompt, the first
quarter of all a tenant's turns would have the same deepest key. The conversation's first turn is unique, so it selects
the index nodes, and the shared start is asked only for first turns and misses.

## Three designs

All three are in commit ac0ce83. They run the real ring, index and search on a model of the sessions and the
network: 2,000 nodes on 100 racks, 100 gateways, 450,000 agents, 30,000 turns a second, 10,000 Zipf-distributed
tenants. `go test ./internal/protocol/prefix -v -run TestFleet -timeout 0 -fleet-size 2000 -node-agents 225` needs
20 GB and 8 minutes for each. Delays are computed from a 0.2 ms round trip and a 1.6 ms handshake. CPU is the
measured time in the index, on a busy machine, without the messages. Each ran once.

| | Hints from gateways | Hints from owners | Hashed group, no hints |
|---|---|---|---|
| Later turns that find their history | 100.00% | 100.00% | 100.00% |
| while a rack is lost | 100.00% | 100.00% | 100.00% |
| after a rolling restart | 100.00% | 100.00% | 0.33% |
| First turns that start on their system prompt | 99.6% | 99.6% | 74.0% |
| after a rolling restart | 93.3% | 93.3% | 77.5% |
| Lookup delay, p50 and p99 | 0.2 ms | 0.2 ms | 0.2 ms |
| Connections of a gateway | 1,993 | 1,992 | 1,994 |
| Added connections of a node | 18 | 549 | 0 |
| Handshakes a second for each node | 1.0 | 23.1 | 0.1 |
| Index cores, mean and busiest node | 0.002, 0.057 | 0.002, 0.059 | 0.005, 0.015 |

**A hashed group** creates a conversation on four nodes chosen by its first turn, and asks those. It is the simplest,
but a session drifts out of its group with each drain, and placement cannot follow a system prompt or the load.
Confining repair to the group would fix the drift, and give up the scattered repair on which failovers depend.

**Hints from owners** need one publisher, but connect every node to a quarter of the fleet.

**Hints from gateways** won. A gateway's streams already connect it to most nodes. Owners send a hint only when the
record or an index node changes, from the signature in the log. Two index nodes are needed, because a dead one stays
in the membership for seconds, and each miss costs 25 turns' prefill.

The model missed one fault. The sample of sessions that republish to a root depended on the number of nodes, so each
change of the membership caused a storm of handshakes on real processes (fixed in ee0edb3).

## Affinity and load

400 agents on 16 nodes, 4 KiB blocks at 2 Gbit/s, 40 s, one run each on a busy machine:

| | Prefill over minimum | Branch's first token beyond its prefill, p90 | Highest load |
|---|---|---|---|
| A holder gets the session up to 1.05 times the mean load, plus one turn for each 32 KB | 1.071 | 3,254 ms | 1.19 |
| 1.25 for branches, 1.0 otherwise, and another node copies the blocks from the holder | 1.004 | 81 ms | 1.10 |

The two changes of the second row were not measured apart. Wrong guesses on the way:

- A create counted twice in a node's load, once there and once as unanswered. In a burst of 200, one of four nodes
  got 29 and another 1.35 times the mean. Counting only the creates that the node has not echoed gave 1.28.
- A margin that is linear in the prefix is either too large for a 20,000-token prompt or too small for parallel
  branches at 100,000. With its square, the same burst gave 1.03 to 1.19 in six runs.
- The latest session with a prefix is not the best source. In a burst it is itself still waiting for the blocks, so
  five of eight nodes prefilled a prompt that three others had. Such a session is now published at its first token.
- Always reusing the related session's followers would put all sessions with a popular prompt on one buddy. They are
  preferred only up to half of an even share. 16 nodes admit 2,400 streams on one 100,000-token prompt.
- The router took its own protocol version from the membership, which lists a gateway only after it is ready. The
  first conversation after each start lost its hint.

## Results

The benchmark verified every token. "Four times faster" means 160 tokens/s, a prefill rate of 40,000, a quarter of the
think times, and 1 KiB blocks at 2.5 Gbit/s. Ranges are of three runs, with two other benchmarks beside them on 32 cores.
Single figures are of one run on a busy machine.

| Setting | Result |
|---|---|
| Turns at 100,000 tokens, 64 KiB blocks, chat and stored responses | Beyond the prefill: p50 10 to 12 ms, p99 18 to 32 ms. Each follower gets 0.98 to 0.99 times the new blocks. |
| Branches there | p50 19 to 21 ms, worst 32 to 92 ms |
| 200 agents on one cold 20,000-token prompt | All stream after 2.29 s |
| One tenant with 80%, 480 agents on 16 nodes, four times faster | Highest load 1.09 to 1.13, prefill 1.000 to 1.003 |
| 120 agents on 8 nodes, four times faster; two each of crash, rack loss, freeze and rolling restart | Prefill 1.006 |
| p99 first token on 4 nodes, four times faster | 4db5984: 3.0 s with 4 agents, 4.4 s with 10. Now: 0.86 s with 200, 1.8 s with 280 (0.9 s with `previous_response_id`). |

A continued turn writes nothing to etcd. With API keys, each node still writes its tenants' usage at a fixed interval.

## Full memory

Finished conversations stay cached, so memory is normally full. A new buddy of an idle session got blocks only as far
as they fitted without an eviction, and a moved session counted as recently used. After a rolling restart, all four
active conversations of a test had lost their whole context to 40 finished ones. Now a buddy may evict, and the
owner tells its followers the session's age.

That passes the test, but does not reach 1.05 under load. With 60 agents whose two copies take about half of the memory,
through a crash, a rack's loss and a rolling restart, prefill fell from 1.26, 1.44 and 1.49 to 1.12, 1.25 and 1.31.
Two earlier settings showed nothing about eviction: in one the active contexts barely fitted
(5.6 before, 4.0 after). In the other, 1 KiB blocks let the logs exceed their share, which deletes cached sessions (2.3, 2.2).

The rest comes from imbalance. In two traced runs, every rebuild fell within or just after a rolling restart of 8 nodes
in 15 s. A drain prefers a session's buddy and standby, and nothing moves idle sessions to a restarted node. So one node
had 1,450 MB of contexts for 400 MB of memory, and evicted after 6 s, while another had 290 MB and kept all.

| Three seeds, with 400 MB a node and 4 KiB blocks | Prefill over minimum |
|---|---|
| **Unchanged** | 1.41, 1.25, 1.94 |
| A standby that has evicted the blocks is not preferred | 1.61, 1.09, 1.66 |
| Repairs also avoid the nodes whose contexts exceed their memory most | 1.17, 1.24, 1.56 |

Both changes are commit 3aa61ea, which the next one removes. They are far from 1.05, within the spread of the seeds, and
need a field in every frame. The remedy would be to rebalance idle sessions, which a restart every two seconds outruns.

## A turn that overtakes its hint

With three cells, a request that followed a turn of one token on another gateway sometimes missed the cache, without any fault.
We guessed that its lookup overtook the hint. That was the smaller of two causes:

| Failed runs, with real processes on five busy cores | `TestConversationsAvoidAFailedCell` | `TestResentHistoriesHitTheCacheAcrossCells` |
|---|---|---|
| Unchanged | 6 of 10 | 2 of 10 |
| The done event waits for the hint | 7 of 20 | 3 of 20 |
| A cell's health is reported as soon as one of its nodes answers | 2 of 20 | 0 of 20 |
| **Both** | 0 of 20 | 0 of 20 |

A gateway was ready up to 50 ms before its balancer learned that a cell had nodes, and did not search that cell meanwhile.
The same old report moved a branch away from its parent just after a burst had ended (2 of 50 runs of
`TestGeneratedIDsAvoidAFailedCell`). A search that finds a branch's parent now renews the report (0 of 104).

| Option for the hint | Verdict |
|---|---|
| Send it earlier, or repeat a lookup that misses | Not built. The first only narrows the race, and the second delays every true miss. |
| The first token waits for it | Not built. The next turn follows the done event, so only that has to wait. |
| An acknowledgement message | Not needed. The hint's frame asks for an echo, which nodes of the last release also send. |
| End the call, and deliver its done event later | The simulator reported fenced output in 6 seeds: a successor had delivered meanwhile. |
| **Treat the done event like one that the network has delayed** | Its epoch and lease are checked again at its release. |

A turn costs no further message, but two frames without one: about 26 frames instead of 24 in the whole cluster. In seven alternating
runs of 600 streamed one-token chats, the median time to the token was 2.8 to 4.0 ms before and 3.0 to 4.2 ms after, or 0.4 ms more on average.
The done event followed within 0.05 ms. If an index node is frozen and not suspected yet, a short turn ends up to 250 ms after its hint,
which is the timeout of a lookup.

## Known costs

- A branch has its own log, about 0.5 MB at 100,000 tokens.
- If a gateway gives up on a continuation that an owner runs later, that turn has no reader and ends after the
  abandon timeout.
- The router encodes a request under its lock. One allocation instead of five cut a stored turn at 100,000 tokens
  from 2.8 and 3.3 ms to 0.8 and 1.7 ms, on a busy machine.

## The exchange as built

```mermaid
sequenceDiagram
    participant G as Gateway
    participant I as Two index nodes
    participant O as Owner
    G->>I: Lookup, with about 70 hashes of the input's prefixes
    I-->>G: The sessions with the longest matches
    G->>O: Continue the session, or create one beside it
    O-->>G: Accepted, then tokens
    G->>I: Hint: this session now holds these hashes
    I-->>G: Echo, for which the done event waits
```

Every node is an index node. A hash of the conversation's first turn selects two, on different racks. If they know
nothing, a hash of the input's first 256 bytes selects two more. After a failover, or when an index node
changes, owners send their hints again.
