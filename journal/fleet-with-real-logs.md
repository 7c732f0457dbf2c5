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
