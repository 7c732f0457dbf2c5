# Viewing 2,000 nodes

> **Partly replaced** by [dashboard-verdict.md](dashboard-verdict.md): how events are counted, dead members are recorded and the page is drawn.

The dashboard runs in a gateway, beside the token path. It has to show a whole fleet, and
should cost nothing while nobody looks. Figures are measured on a busy 32-core VM unless
marked otherwise. Every figure for 2,000 nodes uses synthetic reports.

## Where the data comes from

| Option | Cost at 2,000 nodes | Outcome |
|---|---|---|
| Nodes publish their state to etcd | Constant writes to the store that failovers wait for | Not built |
| Poll the existing `/v1/node` | Up to 1,024 events of 208 bytes from each node: 426 MB a refresh (computed) | Not built |
| Poll a summary, on demand | 212 bytes from a quiet node, plus at most 64 event summaries | Kept |

A node merges the events of one second that have the same kind, cause and peer, and the
collector merges all nodes' summaries with the same function. It recomputes the timeline from
each member's last report, so there is no cursor and nothing can be counted twice. Keeping a
dead member's last report keeps both the member and its events visible.

There is no background goroutine. A request collects if the cached result has expired, and
concurrent requests wait for it. Without the network, collecting and encoding a snapshot took
59, 65 and 65 ms on one core. It is 633 kB, or 24 kB compressed; real figures would repeat
less and compress worse.

## Wrong guess: small reports make polling cheap

The first version used the admin client of `tandem drain`, which opens a connection for each
request. With mutual TLS the handshakes cost far more than everything else. One process
played both the collector and 2,000 listeners, so these figures include both ends. The first
two rows alternated.

| One refresh | CPU, s | Elapsed, ms |
|---|---|---|
| A connection for each query | 5.23, 4.58, 4.15 | 931, 653, 580 |
| Connections kept open | 0.25, 0.26, 0.27 | 42, 45, 59 |
| Kept open, with 64 event summaries on every node | 1.09, 0.99, 0.92 | 248, 218, 220 |

Open connections cost 105 MiB for both ends, and close 30 s after their last use. The first
refresh still pays for the handshakes (5.27 s of CPU). Its effect on a loaded gateway's
tokens was not measured, which is one reason for `tandem status --serve`. The other is that
a browser has no member certificate.

With 32 concurrent queries and a timeout of 1 s, a silent rack of 40 nodes delays a refresh
by 2 s (simulated). If the whole fleet were silent it would take 63 s (computed); the page
reports after 15 s that it is not updating. `tandem status` uses 200 concurrent queries.

## Drawing

Plain elements were enough, so no canvas or framework was tried. Rebuilding the page with
2,000 cells took 71 to 103 ms in headless Chromium, including layout, and happens only for a
new snapshot. Healthy cells are dim and the others bright, so a lost rack stands out with all
50 racks in a 1440 × 1000 window.

The timeline's pauses are shorter than clients' gaps. A node measures from the failed peer's
last frame to the next saved token, which gave 12 ms in one kill, less than a token interval.
In one run (8 nodes, 220 streams, a freeze and then a kill), the
longest pause was 254 ms on the dashboard and 290 ms at the load generator. The pause alerts
therefore use the gateways' histogram.

## What the alert rules and manifests exposed

- An idle session that lost all replicas appeared in a log line but in no metric: no node was
  left to count it, and no stream ended. The gateway's sweeper now counts these.
- The first rack-by-rack upgrade procedure for Kubernetes selected only the rack's workload.
  After a configuration change its pods would have referred to a generated ConfigMap that did
  not exist yet. The procedure now applies that first.
