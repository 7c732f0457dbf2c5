# The fleet with 100,000-token contexts

Continues [fleet.md](fleet.md). The hosts are virtual machines joined by user-space tunnels, with mutual TLS and three coordinators. Blocks have 16 bytes, and logs their full size. Each figure is from one run.

## First rehearsal: a collapse

200 nodes on 50 hosts of 3 cores, with the default scatter width of 96. The ramp never finished. Nodes declared themselves unhealthy 10,880 times, 2.1 million blocks were rebuilt, and 3,665 streams of the three generators that reported did not resume within 30 s. No token was wrong.

The layout was too tight: a tunnel costs about 35 µs a packet in each of two threads, and the idle pings alone took a fifth of that. But Tandem turned overload into collapse. One block request that timed out marked its connection as dead. Two such marks made the owner hand over all sessions without waiting for blocks, and those moves delayed the next answers.

- A connection now counts as dead only after timeouts that span 600 ms with no answer between, and not while the path is slow anyway.
- No node evacuates because of its network while over an eighth of its partners are leaving.

We did not repeat this layout, so we do not know how it degrades now.

## Second: a storm at each change of the membership

150 nodes on the same hosts, with width 16. A crash was handled in 190 ms. Five seconds later, 2,100 sessions failed over from healthy nodes, and again when the node returned. The longest pause was 8.2 s.

**Wrong guess:** the scan for prefix hints decodes each session's 400 KB input. It does not; decoding aliases the log. A profile of all nodes at that second showed TLS handshakes, about 90 a node. The sessions that publish a root hint were those with `uid % nodeCount < 32`, so one node more or less drew a new sample. The sample is now a threshold.

The same counters showed 30,000 accepted connections at each restarted node. Its former peers kept dialing the old incarnation, with a whole handshake each time. They now remember the answer for 10 s. We did not find out what keeps them sending to it.

## Third: 201 nodes

At 754d229, with 3 nodes on each host of 4 cores, 33 racks and 30,160 streams: 230 million tokens verified, with no refusal, rebuild or broken connection. docs/performance.md has the pauses. Left over:

- 30 sessions failed over from healthy nodes, after silences of 120 to 140 ms. Most came within seconds of a restart.
- After the killed rack with etcd's leader, all swaps were done in 520 ms, but 13 streams took over 1 s. In the one that we examined, the new owner waited 400 ms for its first acknowledgement and as long again for its first token. The cause is unknown.
- Rebalancing after a rack's return runs for over a minute, at about 0.6 handovers a node and second, and some standby is incomplete throughout.

## 1,140 nodes

At d843dac, on 380 node hosts, 100 gateway hosts of 5 cores and three coordinators of 8. A node with its tunnel and its share of gateway and generator needs about 1.8 cores, so 2,044 cores could not carry 2,000 nodes.

**The first ramp collapsed.** At 1,800 creates a second, requests to etcd exceeded their 1 s timeout, and the generators repeated each refused create without a limit on the rate. After a minute a gateway had 116 streams and 7,400 refusals. The leader had answered 330,000 transactions, and the other two 58,000 together: a client stays with the endpoint that answers a hedge first, which is usually the leader. Running streams continued. We changed nothing, and started again at 600 a second. A gateway that sheds creates while etcd is slow is the obvious next step.

**The second run** verified 2.7 billion tokens on 171,000 connections. Three nodes crashed together, then three froze, a rack crashed with three more nodes 2 s later, and then came two racks with etcd's leader, the leader alone, and a rack's drain.

| ms, median (worst) | Rack | Frozen with the leader | Crashed with the leader |
|---|---|---|---|
| Failovers | 11,184 | 11,466 | 11,786 |
| Read and prepare | 135 (548) | 350 (682) | 550 (1,327) |
| Swap | 325 (595) | 500 (1,069) | 1,350 (2,422) |
| Longest pause | 1,159 | 2,202 | 3,265 |

The medians are estimated from those of each second.

1. **etcd sets the pause of a rack.** Earlier in the run, the hypervisor took 19 and 24% of two coordinators' CPU time, and a tunnel thread of the leader was 68% busy. We could not separate that from etcd's own cost. One swap for all sessions of a pair would remove the dependence, but changes the stored format.
2. The frozen leader that resumed cost no healthy member its registration, and added 6 ms.
3. 855 sessions failed over from healthy nodes, in small groups. We did not establish whether those nodes had stalled or lost packets. The times to two copies include their repairs.
4. 4,253 requests for a later turn were refused, mostly for slots, and were repeated.
5. Deleting all 171,000 sessions at once overloaded etcd again. 92 generators had a delete that timed out, so the merged report says FAIL.
6. A cutoff was a frozen process, not a partition. The slowest of the 39 drained nodes exited after 16 s.

## 16 machines again

At d5e3b9d, after the work in [failover-cpu.md](failover-cpu.md): 16 nodes of 4 cores in 8 racks, three coordinators of 2, and four gateways on two hosts of 8. Blocks had 256 bytes, and a round trip took at least 2 ms. One run verified 28 million tokens. docs/performance.md has the pauses. The earlier run at b356d61 had 4 KiB blocks, so the two are not comparable; there a crash added 139 to 173 ms, a freeze 262, a rack 267 and a drain 488.

- The swap is now most of a crash: 34 to 54 ms in the median, after a prepare of 4 to 7. That is three or four raft rounds in sequence, by our estimate.
- In the second of two crashes, 15 of 350 sessions took 160 to 575 ms to prepare. Presumably they had no standby's log yet. Two copies then took 8.6 s.
- Copies used only about half of the budget, because four requests of 128 small blocks do not cover the round trip. Rebalancing never ended in the 18 s between a node's return and the next fault, so some standby was always incomplete. Two copies after the cutoff took 13.3 s; we did not examine why.
- Returned nodes were five times silent for over 120 ms, within 8 s of their return, and 99 sessions failed over from them. The hosts' watchers saw no such stall. The benchmark does not count those as false, because it attributes them to the fault.

## A million seeds

At e4aaa23, 29 of seeds 0 to 999,999 failed, none with a wrong token. Thirteen sessions stayed in repair, ten pauses were too long, three nodes exceeded a tiny memory limit by one log, one exceeded its budget by 2%, one call hung, and one session was ended with the input that broke every engine beside it. The hang was a returning node that became the standby while it was the learner. Most of the repairs waited for blocks that the owner had gained through another session and never announced.

At 08d1071, five still failed. The causes were a standby's log that a proposal made necessary without counting it, a shared block that another session had dropped, and a failed turn that started beside a suspect. With those fixed, one seed showed a refused standby that kept its blocks. All million pass at ef06ea8. The fixes were made for these seeds, so others may still fail.

The [split](session-split.md) and the changes to timing after it made other seeds fail, again none with a wrong token.

| Commit | Failed | Causes |
|---|---|---|
| 2fe774f | 2 of 350,000 | A former owner reported missing blocks before its first append. A relayed request exceeded the budget. |
| 20a22ab | 5 of 1,000,000 | Three streams whose owner could send no blocks waited for a learner instead of a handover, for 3.05 s. Two relayed requests. |
| a1aee0c | 4 of 1,000,000 | One relayed request, and two pauses from the first remedy for those. One turn had its last attempt beside a new input that broke the engine. |
| df47056 | 1 of 600,000 | Fragments were sent into a stalled link. |
| b6a9cd0 | 0 of 1,000,000 | The fixes were made for these seeds, so others may still fail. |

**Relayed requests.** A request that is relayed around a cut is not fetched, and in these seeds it had a fifth of a second's budget. Admitting it only after the link had been unused protected the sender, but not the receiver. One overdraft a second dropped frames for so long that streams paused for over 3 s. It is now sent in fragments, which stop while the receiver is congested or silent. At real proportions that matters only above about 6 MB.

**Wrong guesses** for the last attempt: that the rule between failed turns was not symmetric, and that late blocks reset the other turn's fault count. Neither change altered the trace. The other turn had been cancelled and sent again.

## 90 minutes

`tandem bench --streams 96 --max-tokens 230000 --stagger 0 --duration 90m --fault kill,group-kill,pause,drain,rack-kill,successor-kill --fault-interval 5s` ran at 0193db9 against 6 nodes in 3 racks with 256-byte blocks, at raised priority on a busy machine. It verified 20.8 million tokens through 462 faults, with no rebuild and no failover of a healthy node. The median crash added 14 ms, and the longest pause was 659 ms.

Goroutines and descriptors stayed constant. From minute 10 to minute 88, a gateway grew from 38 to 47 MB with a flat heap, and the coordinator from 94 to 104 MB. Each node restarted about once a minute, so the run says nothing about slow leaks in nodes.

## 90 minutes with nodes that never restart

At daa02d9, three of six nodes and both gateways ran throughout, while the other three had 371 kills, freezes and drains. Blocks had 256 bytes, and idle sessions and caches expired after 2 minutes. Two generators, one of them with agents, verified 14.8 million tokens in 126,000 turns of 29,000 sessions. A third client abandoned two streams a second. The three cores were saturated by other work; the longest pause was 977 ms, and the three nodes failed over 164 sessions from each other.

| Minute 11; 44; 88 | Heap without logs, MB | Resident, MB | Goroutines | Descriptors |
|---|---|---|---|---|
| Node, mean | 20; 26; 28 | 121; 126; 137 | 46 to 48 | 29 |
| Gateway, mean | 7; 10; 14 | 46; 49; 54 | 78 to 88 | 59 to 69 |
| Coordinator | 13; 13; 14 | 93; 86; 77 | 86 | 26 |

Memory was not yet flat. In the heap profiles of the first hour, the largest growth was in structures that have a bound but had not reached it: a node's prefix hints (100 MB) and the peak size of its block index, a gateway's record cache (131,072 records), and the event history of both (32,768 of each kind). [flat-memory.md](flat-memory.md) has the remedies and the next run.
