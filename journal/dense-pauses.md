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
