# Slow and lossy nodes

> **Partly replaced** by [lossy-links.md](lossy-links.md): paths are scored ten times a second, and buddies take over.

## Problem

A node with 10% packet loss or a 20 Mbit/s link still answers pings, so it kept getting sessions.
A rule that withdraws such a node must not withdraw all nodes in an overload.

## Design

- **Evidence comes from the kernel.** Twice a second, `TCP_INFO` gives each path's retransmissions,
  round trip and lasting backlog. Three bad samples make the path slow. A lossy path gets extra
  pings, so that it stays measured when idle.
- **The end with twice as many slow paths is at fault.** Only a sender sees a loss, so both ends
  exchange a `PathReport`. In a general overload the counts are similar.
- **A bound holds whatever the evidence says.** Nodes at fault rank themselves by ID. A quarter,
  rounded up, withdraw, and only while two healthy nodes remain.
- **An idle narrow link looks healthy**, so a fault lasts 20 s longer, and four times that at each
  recurrence. Padded pings could measure it, but would spend the link budget. Such a node
  therefore gets work again for about 3 s each time that this period ends.

## Measured

`go test ./test -namespaces -run SlowNode -v`: 4 nodes, 80 streams and 64 KiB blocks on a busy
machine. With the earlier core, the node still owned 10 to 26 sessions after 15 s.

| Fault | Seconds until the node has no session, 3 runs | Longest token gap, ms |
|---|---|---|
| 10% loss of input | 2.6, 1.7, 2.2 | 235 |
| 10% loss of output | 2.3, 2.7, 3.0 | 274 |
| 20 Mbit/s input | 2.8, 2.8, 2.8 | 250 |
| 20 Mbit/s output | 3.3, 3.2, 3.2 | 209 |

With 4% loss on every node, no request was refused. One of those three runs waited about 20 s for
readiness at its end, so a node had probably withdrawn although it was no worse than the others.

## Mistakes

- **Retransmissions during a partition counted as loss.** Nodes withdrew after it had healed. A
  connection that acknowledges nothing now gives no sample.
- **The round trip of pings counted as delay.** It includes the backlog of a busy process, so a
  survivor of a large failover could withdraw and start a chain. Only the third run above uses the
  kernel's round trip instead. The cost: delay that a TCP proxy adds is invisible, and on macOS no
  path counts as slow.
