# The load generator

## Problem

A fleet test needs 12 million tokens a second read and verified (computed: 300,000
streams at 40 tokens/s), while pauses of 100 ms are timed to about a millisecond. A
generator that falls behind reports its own delay as the cluster's. An earlier
measurement on this machine type put a reader with a goroutine for each connection at
34 µs a token, and one that polls every 25 ms at 11 µs, which is too coarse to time gaps.

All figures below were measured on loopback, on a 32-core virtual machine that other
work kept at a load average of 20 to 70. They show proportions, not limits.

## Reading

Each session's goroutine sends its request with ordinary blocking calls, then hands the
socket to a polling loop. A loop asks epoll for readable sockets without waiting, reads
each once, and sleeps for 1 ms. The socket is duplicated and the original closed, which
takes it out of the Go runtime's poller. TLS works on top, because `crypto/tls` survives
a temporary read error. The goroutine variant was not built again for comparison.

**Wrong guess: 1,500 streams a loop.** It assumed 4 µs a token. A profile at 5,000 streams
showed 19.9 µs: 48% in `read`, 21% in parsing, verifying and recording, 16% in the garbage
collector and 6% in `epoll_wait`. All four loops were saturated.

Three alternating runs at 5,000 streams:

| Variant | Median poll interval, ms | CPU, µs a token |
|---|---|---|
| 1,500 streams a loop | 8.6, 10.7, 21.3 | 18.4, 16.3, 11.9 |
| 400 streams a loop | 2.0, 4.2, 2.8 | 20.6, 14.8, 13.5 |
| The same with a heap ballast | 2.0, 2.1, 6.3 | 16.2, 18.7, 7.5 |

The CPU column cannot rank the variants: a generator that is starved finds several
tokens in each read, and looks cheaper. The profile is more robust. The ballast of
64 KiB a stream cut the collector's share from 15.7% to 1.3% (one profile each). The
live heap is small and the verifier allocates an AES key schedule for each token, so
collections were frequent, and each scanned 5,000 sleeping stacks. The cost is about
500 MB of resident memory at 5,000 streams. A larger `GOGC` would instead multiply the
verifiers' keys, which grow with the contexts.

Because accuracy depends on free cores, every report has the poll interval's histogram,
and every fault and second has its longest stall.

## When are streams back at the token rate?

The first definition marked every moment at which a stream fell one token behind, and
ended at the last mark before a quiet second. On the busy machine, gaps of 60 to 100 ms
occurred in most seconds, although the total rate stayed at 40 tokens/s a stream. A kill
with a pause of 120 ms was reported as 12.2 s, and on a saturated machine the wait never ended.

Now a lag counts only if it lasts for 8 tokens, so a delay that the node catches up with
is ignored, while a stream at 29 tokens/s is still found (both are unit tests). The wait
also ends 5 s after the rest of the recovery.

## Scraping is load

The first version scraped every member every 50 ms during a fault. With 10 streams, the
coordinator then used 0.16 cores, which was charged to the tokens and competed with the
failover being timed. Only nodes are scraped that often now; gateways once a second, and
coordinators once a minute and at both ends of the measurement.

Time to full protection comes from the nodes' gauges rather than from each session's
status, which would send hundreds of requests through the path under test. A gauge of
zero can also mean that nobody has noticed the fault yet, so the wait first requires a
failover, or 2.5 s.

## Does it detect anything?

Tests run it against a mock gateway with a missing, repeated or wrong event, wrong usage,
a final error, a disconnect, a lost idle session and a stream that never resumes. Against
a real cluster with a wrong `--block-size`, 150 of 164 sessions had failed, and only 4
tokens had passed, when the 1 s run ended.

## A baseline without rebalancing

The baseline followed the victim's return at once, so it contained the rebalancing, and
[understated](dense-pauses.md) what a fault adds by about 15 ms. At 16 nodes with 150 streams
each, the 380 moves that follow a return end within 2 s.

| Option | Result |
|---|---|
| One baseline before the first fault | Not built. It misses changes of the host's load, which were larger than a crash's cost. |
| Wait for the moves, then a window as long as the fault's | Not built. It takes a third of the run. |
| Also wait until `tandem_node_sessions_transient` is 0 | 17 s for each fault, because the gauge counts replicas that are kept after a move. |
| One second without a move after each fault; a baseline joins the latest ones | Chosen: 9 s for each fault, as before. |

A baseline is never longer than its fault's window, and a run's first fault has only two
seconds. Both overstate what a fault adds. With `--workload dense --nodes 6 --streams 300` on
three busy cores, baselines fell from 63 to 117 ms to 53 to 57 ms.

The generator always waited for `Retry-After`, but then repeated a request for ever, so each
refused create added almost one request a second. SDKs fail a call after three attempts. Every
third refusal now sends the request to the end of the queue of `--start-rate`.
