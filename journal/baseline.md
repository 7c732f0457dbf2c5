# The baseline commit

The tag `baseline` is commit `4e1d4b254c34f215a1cd9ca83a7a2a2f7b8a7c1b`: the product worked
end to end, and no speed work had been done. The figures were measured on the otherwise idle
32-core virtual machine of [release-measurements.md](release-measurements.md), with 8 nodes, 150 streams each and default
settings.

`tandem bench --nodes 8 --streams 1200 --start-rate 1500 --warmup 2s --duration 8s`, three runs
through `baselines/compare.sh`:

| Figure | Runs |
|---|---|
| CPU per token, µs | 43.6, 43.7, 44.4 |
| Of that, the nodes | 30.2, 30.1, 30.7 |
| The gateway | 12.8, 13.0, 13.0 |
| The coordinator | 0.7, 0.7, 0.7 |
| Longest gap without a fault, ms | 52, 33, 31 |

The same cluster with `--max-tokens 800 --fault kill,pause --faults 4 --fault-interval 2s`,
three runs:

| Fault | Pauses, ms | Median | Full protection, s |
|---|---|---|---|
| SIGKILL | 53, 47, 47, 57, 77, 57 | 55 | 0.7 to 3.1 |
| SIGSTOP | 280, 261, 249, 264, 250, 257 | 259 | 5.9 to 11.1 |

So single faults already met their pause goals, and CPU was the large gap.
[cpu-per-token.md](cpu-per-token.md) and [failover-time.md](failover-time.md) continue from here.
