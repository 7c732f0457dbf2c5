# Choosing the scatter width

> The last section gives the present default. The other figures predate the ring of [core-redesign.md](core-redesign.md), and their simulator was replaced: see [one-simulator.md](one-simulator.md).

Among how many partners should a node spread its buddies? The criteria are pause, then repair time, then cost. All figures are from the [fleet simulation](fleet-simulation.md), one run each, unless marked as computed.

    go run ./internal/testtools/sim/fleet -nodes 200 -racks 20 -context 14000 -scatter-width 96 crash

150 streams a node are offered, at 10 Gbit/s. Contexts have 14,000 tokens, so full-size repairs take up to 7 times as long. The last two rows are computed from the simulated placement. Width 96 ran with replication paced at 88% of its budget, the others at 91%.

| | 1 | 4 | 16 | 64 | 96 |
|---|---|---|---|---|---|
| Sessions admitted | 82% | 96% | 100% | 100% | 100% |
| Most inherited by one node | 96 | 39 | 10 | 3 | 2 |
| Longest pause | 32 ms | 37 ms | 42 ms | 37 ms | 35 ms |
| Full protection | 80 s | 48 s | 10.8 s | 5.8 s | 6.6 s |
| Sessions backed by a node | 0–464 | 0–328 | 70–225 | 132–173 | 135–176 |
| Peers; frames a second (median node) | 28; 143 | 17; 220 | 35; 860 | 131; 3,531 | 191; 4,824 |
| Chance that 2; 3 simultaneous failures lose a session | 2.4%; 7% | 4%; 12% | 16%; 41% | 64%; 95% | 94%; 100% |
| Sessions then lost, mean | 51 | 36 | 9.4 | 2.3 | 1.6 |

Width 1 is not a fixed pairing here: partners are not mutual, and a node falls back on its spares.

## The first default was 96

**Pause** does not depend on the width.

**Repair time** first decided for 64, which was wrong at full size. 150 sessions over 64 partners leave some survivors 3 copies of 410 MB to send, which takes 14.4 s (computed) of the 15 s goal. Any width from 75 leaves 2, or 9.6 s (computed). 96 is the smallest that does so up to the limit of 192 streams; 80 was not run.

| 2,000 nodes, 100,000 tokens | 64 | 96 |
|---|---|---|
| Full protection after a crash | 24 s, partly an artifact | 13.0, 13.3, 13.5 and 13.4 s |
| Peers of the median node | 131 | 195 |
| Chance that 2; 3 simultaneous failures lose a session (computed) | 6.4%; 18% | 9.6%; 26% |

With the small contexts of the first table, 96 gains nothing over 64.

**Cost** is half as many peers again, and 37% more simulated frames. Real CPU cost was not measured. The expected loss for each session is the same at every width; a wide scatter makes losses frequent and small. A cluster with at most 64 nodes on other racks is unaffected.

## The default is 16

Every run on separate machines that passed with real logs used 16, and the only one at 96 collapsed. A default that no large cluster had survived was not safe, so it is now the measured one. [recovery-on-separate-machines.md](recovery-on-separate-machines.md) has those runs.

The argument for 96 has also become weaker: a standby now holds the blocks, so the second copy after a crash needs no transfer. The width decides how soon the third copy follows, which takes about four times as long at 16 with full-size contexts (computed).

Widths of 16, 32 and 96 have not been compared on the same code and machines, so we do not know that the width caused that collapse.
