# One tenant must not stop a gateway's other tenants

## Problem

Outside checks of the first release found four ways, none of which a quota prevents:

- 200 requests of 1.3 MB with nested `metadata` took a gateway to 15.5 GiB.
- 2,000 such requests of 16 KB stalled streams for 2 s.
- 16 stalled uploads held all memory for bodies, so every long prompt was refused.
- 10,000 readers that never read delayed others by 0.8 s.

Each is a resource that was handed out first come, first served, or not counted at all.

## Options

Only the chosen ones were built.

| Resource | Rejected | Chosen |
|---|---|---|
| Body memory | A fixed part for each tenant wastes memory with few tenants and is too small with many. Waiting instead of refusing deadlocks, because every upload holds a part. Reserving `Content-Length` lets a header take 25 MiB. | The dynamic threshold of shared-memory switches (Choudhury and Hahne): a tenant may hold what remains free. The pool doubled, so one tenant keeps its 256 MiB. |
| Parsing | A rate limit needs a tuned rate. | A semaphore for each tenant in front of one for the gateway. It also bounds the number of decoded trees. A scan without allocation refuses deep or huge documents first. |
| Replays | A rate limit slows a lone replay. A fair queue of writers leaves the node's connection full of batches. | A window of 16 batches for each tenant, from the request to the write |
| Live readers | | Four for each session and 1,000 more |
| Descriptors | | The dynamic threshold again. Idle connections have no tenant, and are closed when `accept` fails. |

## Measurements

Three nodes with 16-byte blocks and one gateway on loopback. One tenant made the load. The other, in its own
process, had eight streams and a loop of one-token sessions. Old and new ran alternately, three times. The
32 cores were shared with other work (load average 8 to 32), so all figures are noisy. The new version also
has the new core and request parser. The table has the other tenant's longest gap in ms; a token interval is
25 ms, and 1 ms in the replay case.

| Load | Release | New |
|---|---|---|
| None | 29, 29, 29 | 26, 30, 29 |
| 200 bodies of 1.25 MB, nested 100 deep | not repeated | 34, 80, 118 |
| 2,000 such bodies of 16 KB | 68, 179, 180 | 48, 112, 44 |
| 10,000 unread replays of 5,000 tokens | 549, 635, 453 | 40, 87, 51 |
| 10,000 unread readers of a live turn | 48, 67, 68 | 64, 51, 248 |
| 16 uploads that stall at 16 MiB | a 400 KB prompt gets 503 | it gets 200 |

The large bodies peaked at 0.30 to 0.35 GiB, and 27 to 61 of them got 503. With the shares alone, on the old
core and parser, the peak was 0.85 to 0.96 GiB, and the replay gaps were 28, 182 and 68 ms against 567, 489
and 1,450.

## Wrong guesses and what remains

- Live readers were expected to be the worst case, at 400,000 writes a second. With 32 cores they were not,
  and their limit shows no gain in the gap. It stays because it bounds the work that one token can cause.
  The refused connections, idle in `net/http`, even take more memory than streams: 245 against 135 MiB.
- Shares cover the gateway only. In one run of the small bodies, the other tenant got one 503. The likely
  cause is that the flood had taken the nodes' stream slots, which only a `streams` quota prevents.
