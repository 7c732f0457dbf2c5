# Pauses of Dense and Large on one machine

All runs used a guest with 32 AMD EPYC vCPUs that ran nothing else, with its memory written
once beforehand, and one generator for both versions (`--binary`). 4db5984 needs
`--wait-for-standbys=false`. Cells give each fault's pause/baseline in ms. The plan was 20
faults of each kind; there was time for 6 to 10.

## Dense

`tandem bench --workload dense --start-rate 300 --fault kill,group-kill,pause,rack-kill,successor-kill,drain --faults 20`

The rows are in the order of the runs. "Wait" is the mean number of vCPUs that waited for the
host. A time limit ended the last three runs early. The first used the default start rate.

| Commit | Wait | kill | group-kill | pause | rack-kill | successor-kill | drain |
|---|---|---|---|---|---|---|---|
| 754d229 | 0.0 | 59/55 | 67/51 | 163/52 | 96/55 | 70/51 | 89/49 |
| 2eb6cd8, run 1 | 0.0 | 55/52 77/54 66/48 58/52 | 64/46 55/42 94/60 56/47 | 154/43 151/43 161/37 | 60/42 67/48 77/39 | 63/48 63/42 68/47 | 53/43 57/40 52/51 |
| 4db5984 | 0.1 | 184/35 | | 316/37 | 221/37 | 176/40 | 54/36 |
| 2eb6cd8, run 2 | 1.1 | 81/51 65/48 64/46 83/90 | 59/54 61/51 60/52 147/116 | 159/47 165/55 144/55 | 86/50 73/58 79/47 | 67/54 65/51 68/50 | 66/56 63/51 56/49 |
| 4db5984 | 9.1 | 391/84 | | 367/47 | 458/98 | | 133/61 |
| 2eb6cd8, `--after-rejoin` | 11.1 | 202/65 134/84 134/83 | | | | | |
| 2eb6cd8, run 3 | 9.3 | 352/59 96/69 | 141/78 114/60 | 208/67 238/82 | 114/67 127/64 | 161/71 134/85 | 95/57 138/75 |

The generator itself stalled for up to 278 ms in run 3, and 142 ms after the rejoins. No run
had a false failover or a rebuild. The busiest second used 80% of the link budget, by the nodes' counters.

| Two copies; complete standbys, s | Runs 1 and 2 | Run 3 | 4db5984, two copies |
|---|---|---|---|
| kill, group-kill | 0.06 to 0.14; 2.3 to 4.8 | 0.07 to 0.18; 2.8 to 5.2 | 1.1, 1.3 |
| pause | 0.18 to 0.21; 1.8 to 4.2 | 0.22, 0.25; 4.2, 7.0 | 2.2, 1.8 |
| rack-kill | 0.06 to 0.07; 1.7 to 2.6 | 0.15, 0.16; 3.5, 4.5 | 2.5, 2.9 |
| successor-kill | 0.06 to 0.32; 2.9 to 3.9 | 4.6, 0.39; 6.3, 3.1 | 0.7 |
| drain: exit; standbys | 0.74 to 0.83; 3.0 to 3.6 | 1.0, 0.8; 4.9, 4.4 | 2.6, 2.3 |

**The baseline understates what a fault adds.** It follows the victim's return, while about 400
sessions move to rebalance. A run without any fault, with `--log-only-standbys`, had a longest gap
of 35 ms in its median second and 42 ms in 40 s. Compare the two versions by whole pauses.

With 256-byte blocks, 4db5984 repairs within the 2 s before the successor's crash, so that
column hides its rebuilds. The [comparison of standbys](standby-comparison.md) shows them.

| Crashed owner, median/p99 ms | Prepare | Swap |
|---|---|---|
| 4db5984 | 37/101 | 10/72 |
| 754d229 | 8/17 | 11/34 |
| 2eb6cd8, run 1 | 5/13 | 7/20 |

**Wrong guess: more processors shorten a drain.** Calling `processors.Reserve` at each suspicion
and evacuation gave 60/52, 76/52 and 80/55, against 61/55, 67/57 and 54/37 without it (efc6a80).
It was dropped. It raised only the drained node's GOMAXPROCS, and was not tried on crashes.

## Large

`--workload large --streams 66 --memory 28GiB --link-gbps 100`. At 10 Gbit/s, each fault would take
minutes. The later runs add `--max-tokens 36000`.

| Commit | kill | pause | drain | Two copies after kill; pause, s | Standbys, s |
|---|---|---|---|---|---|
| 754d229 | 54/37 | 155/31 | 50/32 | 0.06; 0.16 | 7.6, 16.1, 15.4 |
| 2eb6cd8 | 52/39 | 146/37 | 62/32 | 0.05; 0.17 | 6.9, 19.6, 15.3 |
| 4db5984 | 248/36 | 277 | | 7.7 | |

Drained nodes exited after 0.3 s. A time limit ended every run during its last fault. One
`successor-kill` at 2eb6cd8 had a longest gap of 53 ms, without a baseline. `group-kill` has no
result. Nor has `rack-kill`: two racks admitted only 64 of the 66 streams.

## Idle sessions

`--workload dense --idle-sessions 100000` at efc6a80, before ff30a12 changed their repair:

| Further flags | Idle cores | Pause | Two copies; standbys, s |
|---|---|---|---|
| `--nodes 4 --racks 4 --streams 400 --fault kill` | 0.010 | 106/38 | 3.6; 6.5 |
| `--streams 2300 --fault double-kill --fault-delay 10s` | 0.013 | 104/53 | 1.0; 3.6 |

The second run verified 3.7 million tokens and lost no session. A time limit ended the first
with 99.3% of its idle sessions verified. At 754d229, only 2,378 of 2,400 streams were admitted
beside idle sessions, probably because their next turns reserve 6 slots a node; hence the 2,300.

## Twenty faults of each kind

This series replaces the figures above. Its baselines exclude rebalancing. Dense ran at 20a22ab, alternating with
4db5984, and Large at 2fe774f. Semicolons separate the three runs. During the first of 4db5984, the host withheld
about 12 vCPUs. A time limit ended that run and those with `--after-rejoin`. No token was wrong, and no healthy
node was replaced.

| Scenario | Fault | Pause/baseline, ms | Added, median (worst) |
|---|---|---|---|
| Dense | Crash | 86/38 48/36 58/34 66/36 53/37 55/41 56/37; 55/36 46/35 57/35 58/35 51/37 51/34 74/38; 50/38 57/36 55/35 56/36 54/37 55/38 58/34 | 19 (48) |
| Dense | Freeze | 164/38 148/37 159/38 157/37 154/35 160/36 147/36; 148/35 151/37 167/35 166/37 142/36 168/34 164/33; 161/38 159/35 153/36 164/35 152/38 154/34 157/38 | 120 (134) |
| Dense | Rack | 60/35 62/36 61/37 62/38 72/37 64/36 58/36; 61/40 65/36 56/35 67/37 66/38 66/38 53/36; 53/35 58/33 57/37 67/39 67/39 58/34 58/35 | 25 (35) |
| Dense | Successor | 56/37 61/42 69/41 54/38 62/37 60/36 64/36; 60/40 52/37 60/38 59/37 54/38 53/34 78/37; 60/36 54/35 59/42 90/39 50/40 58/35 58/38 | 20 (51) |
| Dense | Drain | 54/37 48/42 54/41 46/37 52/37 70/35 54/33; 48/40 56/35 51/38 78/37 55/38 62/35 82/37; 66/37 55/36 61/42 48/39 66/40 70/36 55/34 | 19 (45) |
| Dense, 4db5984 | Crash | 197/40; 150/33; 136/33 | 117 (157) |
| Dense, 4db5984 | Freeze | 332/40; 327/36; 326/33 | 292 (293) |
| Dense, 4db5984 | Rack | 1140/152; 211/36; 194/34 | 175 (988) |
| Dense, 4db5984 | Successor | none; 166/34; 189/37 | 142 (152) |
| Dense, 4db5984 | Drain | 523/152; 40/36; 38/37 | 4 (371) |
| Dense after a rejoin | Crash | 59/39 51/39; 57/39 56/39; 48/34 54/35 | 18 (20) |
| Dense after a rejoin | Freeze | 154/39; 162/39; 140/35 | 115 (123) |
| Dense after a rejoin | Rack | 72/39; 61/39; 62/35 | 27 (33) |
| Dense after a rejoin | Successor | 56/39; 52/37; 52/35 | 17 (17) |
| Dense after a rejoin | Drain | 51/39; 53/39; 44/35 | 12 (14) |
| Scarce memory | Crash | 60/42; 64/39; 71/36 | 25 (35) |
| Scarce memory | Freeze | 217/42; 197/39; 190/36 | 158 (175) |
| Scarce memory | Rack | 152/37; 234/44; 208/40 | 168 (190) |
| Scarce memory | Drain | 77/37; 62/37; 73/35 | 38 (40) |
| Scarce memory, 4db5984 | Crash | 495/114; 150/34; 165/34 | 131 (381) |
| Scarce memory, 4db5984 | Freeze | 649/114; 294/34; 301/34 | 267 (535) |
| Scarce memory, 4db5984 | Rack | none; 234/34; 219/33 | 193 (200) |
| Scarce memory, 4db5984 | Drain | 256/114; 48/34; 54/34 | 20 (142) |
| Large | Crash | 48/37 32/37 38/37 32/37 43/37 36/37; 32/28 32/28 35/29 34/28 45/29 49/30; 34/28 41/30 39/30 40/30 32/30 35/30 36/30 | 6 (19) |
| Large | Freeze | 151/37 149/37 136/37; 145/28 136/28 143/29; 134/30 158/30 158/30 | 114 (128) |
| Large | Rack | 40/28 98/28 91/28 44/29; 36/28 102/30 51/30 76/30; 32/28 136/29 45/29 97/29 | 34 (107) |
| Large | Successor | 40/32 33/29 42/37; 34/28 35/28 31/29; 38/30 28/28 29/29 | 5 (8) |
| Large | Drain | 49/37 32/37 36/37; 33/28 31/29 36/30; 34/30 36/30 41/30 | 5 (12) |

- **Dense's drain got worse.** At ffd2b7e with spread searches, on another host, it paused for 45 ms and a crash
  for 48 ([failover-cpu.md](failover-cpu.md)); here both take 55. We did not find out whether the host, the
  [rounds of etcd](etcd-rack-burst.md) or the four processors cause that. 4db5984 drains more slowly, and adds less.
- **Large's rack** had 6 nodes in 3 racks and 48 streams. The first loss of each run added 4 to 12 ms. While a rack is
  away, every standby must share a member's rack, and it stays there. Presumably that is why later losses added up to
  107 ms and took up to 8.8 s for two copies. A fourth rack avoids it, so we built no move for standbys.
- Large's other faults had 60 streams, about 18 GB a node.
- With scarce memory, two copies took 1.1 to 1.4 s after a crash (1.2 to 1.7 at 4db5984), 1.5 s after a freeze (1.6 to
  2.3) and 2.2 to 2.7 s after a rack's crash (2.4, 2.8). A drained node exited after 1.2 to 1.8 s (2.4 to 3.1).
- A crash among 100,000 idle sessions on 4 nodes paused 58/31, 54/33 and 53/32 ms. Two copies took 3.4, 3.4 and 3.0 s.
- With 66 streams, in three alternating runs, Large's crash after a rejoin paused 34/28, 44/29 and 40/29 ms at b6a9cd0.
  Without a rejoin, 4db5984 paused 109/29, 106/29 and 115/32 ms, and needed 4.7 to 6.0 s for two copies.

## At 8676767

These are the runs behind [the current figures](../docs/performance.md). The host was busy: the guest's vCPUs waited for it for
83, 43 and 300 s in the three runs of six minutes, and for 45, 6 and 29 s in those of 4db5984, which took two and a half. Our time limit
of 260 s ended each series after 17 or 18 of its 20 faults, so the benchmark reported `incomplete_run`, and no other failure.

| Pause/baseline, ms | 8676767 | 4db5984 |
|---|---|---|
| Crash | 61/40 57/42 57/48 65/41; 69/38 64/41 60/42 63/47; 64/40 44/40 67/68 110/64 | 271/51; 197/34; 190/34 |
| Freeze | 167/40 161/48 165/43 167/42; 159/38 180/41 164/42 159/42; 174/41 162/40 197/68 216/64 | 412/51; 330/34; 343/35 |
| Rack | 81/40 70/48 97/43; 76/38 84/41 86/47 79/47; 66/41 87/63 166/68 | 256/51; 238/34; 264/36 |
| Successor | 59/42 65/48 59/43; 72/40 52/42 59/47; 65/41 164/63 103/68 | 321/51; 198/34; 198/36 |
| Drain | 52/42 53/48 60/41; 50/40 50/42 52/47; 46/41 74/63 85/68 | 107/46; 72/36; 66/37 |

| µs for each token | 8676767 | 4db5984 |
|---|---|---|
| Default | 40.1, 47.0, 59.3 | 60.7, 29.1, 33.9 |
| Log-only standbys | 36.6, 41.9, 52.6 | |
| Valkey with huge pages, in the same runs | 48.7, 58.4, 71.1 | |
| 200 long turns | 44.5, 42.5, 59.4 | 67.7, 33.9, 44.7 |
| Turns of 10 tokens | 165, 175, 351 | 231, 125, 142 |
| Sessions of 10 tokens | 618, 679, 935 | 1,121, 547, 666 |

The drain's earlier rise is [explained and mostly removed](placement-after-restarts.md#the-stall-of-a-returned-node). The rack's median rose from 25 to 39 ms,
and that of 4db5984 from 175 to 205. We presume the host, but did not check.

At b6a9cd0, on a full link with contexts of about 1,300 tokens, a crash paused for 38 to 61 ms, and two copies took 3.6 to 5.6 s against
3.5 to 3.8 at 4db5984. A node with 25,000 idle sessions used 0.012 core in the series above.
