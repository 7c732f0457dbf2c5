# A rack's swaps, and overload

On [1,140 nodes](fleet-with-real-logs.md), etcd set the pause of a rack, and 1,800 creates a second collapsed it.

Unless stated otherwise, the figures are from `GOGC=400 fleetbench -members 1000 -records 50000 -start-rate 20`, with TLS. **The three coordinators and all clients shared 5 cores** of a machine at a load average of 40 to 70, so a burst lasts as long as their summed CPU time. Nothing here ran on separate machines. Versions alternated in three rounds.

## A rack

The benchmark had issued a node's 12 swaps at one instant, so they shared a transaction. Real ones follow their prepares. Spread over 20 ms, they took 1.45 to 1.8 s instead of 0.75 to 1.1 s: each urgent call that found its queue empty started another transaction, up to five at once.

| 12,000 swaps; each row adds to the last | Rack, six runs, ms | Coordinators' CPU a swap, µs | One node's 300, ms | Rack, leader killed, ms |
|---|---|---|---|---|
| Before | 1,596 (1,762) | 429 | 60 (70) | 1,808, 1,616, 1,812 |
| Only full batches overlap | 890 (1,115) | 238 | 55 (71) | |
| A coordinator merges waiting transactions | 846 (928) | 223 | 53 (68) | |
| No read after a crash, and no repetition of a queued write | 674 (729) | 170 | 48 (59) | 1,186, 1,079, 1,271 |
| An election as soon as the leader refuses connections, and an earlier probe | 780 (917) | 197 | 47 (53) | 969, 967, 950 |

Cells are the median (worst). We do not know whether the last row's slower rack is noise or the cost of the probes. With a frozen leader and reads (`-silent`), the rack took 1,291, 1,613 and 1,446 ms before, and 1,326, 1,183 and 1,168 ms after. The goals of 400 ms and, for a frozen leader, 1 s are not met on these cores.

**Roofline.** Each coordinator applies the log on one goroutine. That is 30% of a profile of repeated bursts, or by our estimate 25 µs a swap: a third compares, a third puts, and a sixth decodes. So 12,000 swaps need about 300 ms however many cores there are. Less would need fewer keys, and so another stored format. The else-branch costs only its decoding, and watchers and garbage collection a few percent. Renewals and progress requests of 1,000 idle members take 1.1 cores of the coordinators and 0.6 of the clients; we left them.

**Merging.** [etcd-priorities.md](etcd-priorities.md) rejected it, because etcd evaluates all conditions before any write. But the result is that of serial execution if no condition names a key that an earlier transaction of the entry writes, which is cheap to check. **Wrong guess:** we expected the largest gain here, and for a rack it is within the noise. It stays because it tripled the goodput below, and fails a proposal that went to a lost leader at the election. If etcd refuses a merged entry, its parts run alone, so deletes still work over the quota. A coordinator never repeats a proposal itself: the client would take a later refusal for final, against rule 4.

**The read** before a swap supplied the stored value, which the client can encode from the record. It also showed that etcd answers, so that a false suspicion during an outage seals nothing. That reason remains for silence, moves and the deletion of a running turn. The price: a swap leaves a frozen follower after 500 ms, where the read left it after 250. The first version took 1.27 s in the fault suite, because it used the slow hedge delay.

**The election.** A follower holds an idle connection to the leader. If that closes and the next is refused, it gives raft the message of a leadership transfer. Survivors do so 60 ms apart, in the order of their IDs. In one run of `TestEtcdMemberLoss`, the longest gap after killing leader and owner was 46 ms. Raft's `ForgetLeader` with a pre-vote would be gentler, but etcd offers no way to start that campaign. A silent leader still costs 300 to 600 ms.

Clients also return to their randomly assigned endpoint within about 5 s, because the leader wins most hedges. We did not time that alone.

## Overload

`-scenarios overload`: 50,000 clients create sessions for 10 s, and repeat each failure at once.

| Version | Successful creates a second |
|---|---|
| Before | 421, 450, 498 |
| Merged rounds of 128 operations | 1,639, 1,405 |
| **Only unsent creates fail**, with the other changes | 7,000 to 15,100 over all runs; the last three 9,013, 9,289, 9,341 |

Under overload a create spent most of its second in the client's queue, was sent, and timed out in flight. Its node then wrote twice more, to resolve and to delete it. Now the timeout starts again when a create is sent, and one that is still queued after a second is refused without any write. Each client has one transaction of creates in flight, whose size already followed the latency. We did not build an immediate refusal, which clients that retry at once would only repeat faster.

A timeout also made a node count as cut off, so that it refused creates and relayed its swaps. That now needs a timeout with no other answer meanwhile.

**Deleting everything at once** runs at about 11,000 records a second. In two runs it stalled a failover for 11 and 13 s, and registrations expired. A profile showed `syncWatchers`: to resume a watch, etcd decodes every change of any key since its revision, under a lock that writes and progress notifications need. So each reopened watch silences others. A silent watch now ends only if a probe fails too. That was not enough: the 13 s came after it. So the client also skips the history if nothing under its prefix has changed. No registration expired in the six runs since, which does not prove that the loop is gone.

The benchmark's own failovers still took up to 4.7 s in those runs, but its process, with all 1,000 clients, delayed single goroutines by up to 1.1 s. We therefore timed urgent swaps from a second process, through both phases:

| ms | Median | p99 | Longest |
|---|---|---|---|
| Without skipping | 34, 34, 36 | 293, 198, 246 | 435, 562, 471 |
| With skipping | 32, 35, 33 | 156, 173, 186 | 412, 262, 344 |

At that rate, 171,000 simultaneous deletes would still outlast a gateway's 7.5 s.

## A session

With the command of [cost.md](cost.md), the coordinator took 1.76, 1.67 and 1.71 ms for a session before, and 1.44, 1.47 and 1.43 ms after. The two builds also differ in nodes and gateways. The owner no longer reads before it deletes an idle session, which leaves the create, the gateway's read and the delete. The profile is flat: gRPC 36%, Go's scheduler and monitor 24%, applying 11%, the log 8%.
