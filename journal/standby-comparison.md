# Standbys with blocks, with only the log, or a second buddy

**Decision: standbys with blocks stay the default.** They have the shortest pauses and the
shortest time to two copies. They cost 17% more CPU and 50% more block memory than logs alone.

The runs alternated on an otherwise idle guest with 32 vCPUs, at commit efc6a80. Cells list each run.

```sh
tandem bench --workload dense --start-rate 300 --streams 2200 --block-size 512 \
  --wait-timeout 15s --fault kill,successor-kill --fault-delay 1s --faults 2
```

The delay is 1 s so that the second crash falls within the repair, as it would with full-size
blocks. Variants without complete standbys add `--wait-for-standbys=false`. "Over" means that
the run failed at `--wait-timeout` while sessions were still under repair.

| Variant | Crash, ms | Its baseline | Two copies, s | Successor's crash, ms | GB a node |
|---|---|---|---|---|---|
| Default | 67, 63, 65 | 53, 55, 49 | 0.06, 0.06, 0.06 | 70, 58, 68 | 1.41 |
| `--log-only-standbys` | 133, 113, 155 | 44, 63, 59 | 1.8, 1.9, 2.3 | Over 15,000, three times | 0.92 |
| `--buddies 2 --streams 1900`, at 2eb6cd8 | 95 | 41 | 2.5 | At most 95 | 1.23 |
| The same on a contended host | 159 | 80 | 3.1 | 245 | |
| Default, `maxLagTokens` of 16 | 58, 62 | 55, 53 | 0.06, 0.07 | Not run | 1.35 |
| `--memory 1550MB` | 94, 75 | 43, 47 | 1.0, 1.1 | Over 15,000; over 10,900 | 0.95 |
| 4db5984, `--memory 1550MB` | 168, 154 | 35, 35 | 1.4, 1.3 | Over 15,000; 126 | 0.93 |

By default, the second crash left two copies after 1.2, 0.7 and 0.9 s. Standbys were complete
3.1 to 3.7 s after one crash, and 6.0 to 6.7 s after two.

`--buddies 2` admitted only 2,024, 2,019 and 2,019 of 2,200 streams, and 2,248 of 2,400 at
`--start-rate 200`. Its two rows come from a later series, whose time limit ended both runs
after the second crash.

## Scarce memory is partly worse than at 4db5984

The first crash is shorter. But the median second's longest gap was 414 and 225 ms, against
35 ms. Nodes sent 1.9 bytes for each block byte (1.3), used 0.37 core (0.2), and one run had
5 false failovers. The guess is that full nodes fetched standby logs, refused them and fetched
them again. Commit e4aaa23 addresses that; this comparison was not repeated after it.

## Cost without faults

`tandem bench --nodes 8 --streams 1000 --start-rate 1500 --warmup 2s --duration 4s`, 64 KiB blocks:

| Variant | CPU per token, µs | Of which nodes | Protection delay, p50; p99, ms | GB a node |
|---|---|---|---|---|
| Default | 42.1, 42.0 | 28.8, 28.8 | 0.75; 5, 3 | 0.61 |
| `--log-only-standbys` | 35.9, 35.9 | 22.5, 22.9 | 0.75; 3, 5 | 0.41 |
| `--buddies 2` | 40.1, 43.0 | 26.8, 28.9 | 1.25; 5, 5 | 0.61 |
| `maxLagTokens` of 16 | 44.4, 43.0 | 31.1, 30.2 | 0.75; 3, 2.5 | 0.61 |

## Commit with and without blocks

A lag of one block approximates a commit that waits for blocks. On loopback it changed no pause
beyond the noise, and cost 1 to 2 µs a token in two runs. So these runs show no gain in pauses
from committing on the log alone. The reason for it remains an argument: real blocks have
megabytes and appear after their tokens.
