# What the fixes cost on Dense

`ROUNDS=1 FAULTS=1 benchmarks/faults.sh dense` ran three times on each commit, alternately, on an idle machine with 32 vCPUs. Every run verified all of its 9.5 million or more tokens, without a refusal or a failover from a healthy node. The table gives each run.

| | Before the [fixes](README.md#bugs), f1e8681 | After most of them, b40c330 |
|---|---|---|
| CPU per token, µs | 71.2, 63.6, 59.9 | 63.5, 64.3, 63.5 |
| Longest pause, ms | 170, 154, 169 | 176, 168, 175 |
| Added by a crash, ms | 24, 20, 21 | 13, 22, 14 |
| By the crash of a process group | 8, 13, 10 | 25, -2, 16 |
| By a freeze | 121, 114, 130 | 136, 121, 133 |
| By a rack's crash | 38, 39, 28 | 33, 30, 23 |
| By the successor's crash | 12, 20, 9 | 17, 16, 17 |
| By a drain | 21, 33, 14 | 12, 17, 15 |
| Longest time until two copies, ms | 193, 190, 189 | 184, 195, 1,192 |

The ranges of CPU time and of the pauses overlap. The one repair of 1.2 s followed the successor's crash, and was not examined. Each bug's entry has the costs that this workload does not show.

The same method compared two later commits. All tokens were right in each run.

| | 4672027 | 3767f36 |
|---|---|---|
| CPU time of a run, s | 1,364, 1,180, 1,229 | 1,284, 1,225, 1,219 |
| Longest pause, ms | 171, 171, 172 | 167, 165, 170 |

On 3767f36, one repair after the successor's crash took 2.3 s.

A third comparison, again with all tokens right:

| | 3767f36 | 5fe5bdb |
|---|---|---|
| CPU time of a run, s | 1,336, 1,197, 1,150 | 1,222, 1,200, 1,148 |
| Longest pause, ms | 164, 166, 162 | 174, 181, 167 |
