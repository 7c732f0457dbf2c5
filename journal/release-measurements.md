# Measurements of the first release

> **Replaced** by [the current figures](../docs/performance.md).

[benchmarking.md](../docs/benchmarking.md) defines each figure and describes `tandem bench`. The figures
of one machine are from commit 92a4c49, unless they name another.

## One machine

All figures in this section were measured, unless marked as computed, on a KVM guest
with 32 AMD EPYC vCPUs and 128 GiB, with Linux, transparent huge pages on request and
Go 1.26.8. The members and the load generator share the machine and use loopback. There is
one gateway and one coordinator. Every token was verified. Unless a row says otherwise,
settings are the defaults (64 KiB blocks, 40 tokens a second, 10 Gbit/s, plaintext), each
node generates 150 streams, and a cell is the median (worst) of three runs.

The guest's memory was written once before each series. Memory that the hypervisor has
yet to supply cost about 33 µs more for each token, and raised the 99th percentile of the
protection delay to between 10 and 25 ms. The host has other tenants, and CPU figures
vary by up to a quarter between runs.

### Pauses

```sh
tandem bench --nodes 8 --streams 1200 --start-rate 1500 --prompt-tokens 16 \
  --max-tokens 600 --stagger 0.99 --faults 20 --fault-interval 2s --fault kill
```

A pause is the longest gap between two tokens at any client, including the normal 25 ms.
Contexts have at most 616 tokens here. Each row is one series of 20 faults.

| Fault | Flags | Median, ms | Worst, ms | Goal, ms | Full protection, s |
|---|---|---|---|---|---|
| None | `--duration 30s` | | 37 | | |
| Crash | `--fault kill` | 62 | 73 | 100 | 1.1 (1.4) |
| Freeze | `--fault pause` | 260 | 276 | 300 | 1.3 (1.7) |
| Rack of 2 nodes | `--fault rack-kill --nodes 16 --racks 8 --streams 2400` | 67 | 91 | 500 | 0.6 (1.7) |
| Drain | `--fault drain` | 38 | 48 | 37 + 25 | never lost |

No healthy node was replaced and no block was rebuilt. Some new sessions were refused with
`no_capacity` and retried: seven nodes have no takeover reserve for 1,200 streams.

The steps of a takeover are from the `session reconfigured` log lines of those series, in
milliseconds, median (99th percentile) over more than 3,000 sessions each:

| Step | Crash | Freeze | Rack | Lower bound (computed) |
|---|---|---|---|---|
| From the owner's last frame to the seal | 21 (38) | 223 (226) | 22 (39) | Crash: half a step, 12.5, plus 8 for each GiB that the kernel frees. Freeze: `--suspect-timeout`, 200. |
| Prepare the new buddy and read the record | 6 (15) | 6 (13) | 5 (24) | One round trip, about 1 |
| Swap the record | 10 (20) | 9 (16) | 14 (26) | 3 for one swap, 20 for a burst of 300, as measured on an idle etcd of three members |
| Together | 38 (61) | 239 (251) | 42 (65) | |

### Contexts of 100,000 tokens

```sh
tandem bench --nodes 8 --streams 24 --prompt-tokens 100000 --instant-prompts \
  --max-tokens 12000 --stagger 0 --memory 4500M --faults 5 --fault kill
```

| Fault | Flags | Median, ms | Worst, ms | Full protection, s |
|---|---|---|---|---|
| None | `--duration 15s`, no `--faults` | | 31 | |
| Crash | `--fault kill` | 55 | 59 | 8.5 (11.6) |
| Freeze | `--fault pause` | 241 | 261 | 7.9 (8.1) |
| Rack of 2 nodes | `--fault rack-kill --racks 4 --streams 16 --faults 4` | 59 | 62 | 15.5 (23.0) |
| Drain | `--fault drain --faults 4` | 33 | 36 | never lost |

Each row is one run, of 5 or 4 faults. No block was rebuilt, and no node used more than 9.0% of its
link. Repair took 1.10 to 1.22 times the repair bound, but three crashes **missed** the goal of 1.25, with 1.5, 2.0 and 2.2.

### Storms, overload and the link budget

The first row is two runs, the slow link three, and the others one each. No session was lost and
no healthy node was replaced.

| Scenario | `tandem bench` flags | Pause, ms | Result |
|---|---|---|---|
| Nodes and racks lost in turn, 12 faults | `--nodes 16 --racks 8 --streams 2400 --max-tokens 1200 --fault kill,rack-kill,rack-pause --faults 6` | Node 52 (64); rack 79 (99); frozen rack 271 (348) | Back at the token rate within 0.35 s; the goal is 1 s |
| Rolling restart | `--nodes 8 --streams 1200 --fault rolling-restart --faults 1` | 44 (49) | Protection stayed full |
| Twice the slots, then a rack lost | `--nodes 16 --racks 8 --block-size 4096 --allow-refusals --fault rack-kill --faults 1 --streams 5200` | 83 | 2,511 streams ran; slowest refusal 62 ms |
| Too little memory | The same with `--streams 1300 --memory 64M` | 51 | 899 streams; 40 ms |
| Twice the link budget | The same with `--streams 800 --link-gbps 0.06` | 77 | 406 streams; 18 ms. Back at the token rate after 1.02 s, **missed**; full protection after 7.8 s, against a bound of 1.4 s |
| Slow link | `--nodes 8 --streams 1200 --block-size 4096 --link-gbps 0.625 --fault kill,pause --faults 3` | Crash 52 (57); freeze 269 (278); second crash 90 (100) | Back at the token rate within 0.97 s; once 1.08 s at 36585a4 |
| Ten idle sessions for each stream | The same with `--faults 4 --idle-sessions 12000 --start-rate 1500` | Crash 54, 120; freeze 277, 455 | The later faults **miss** the goal that idle sessions add no pause. Back at the token rate within 2.3 s, **missed** |

The budget was also measured on the nodes' interfaces in network namespaces, with blocks and
link scaled down 8 times, as of 2934f2a: `go test ./test -v -namespaces -run InterfaceBudget`.

| Link, one run each | Busiest second | p99.9 gap, ms | Added by long prompts | Added by repair | Goal |
|---|---|---|---|---|---|
| Unshaped | 9.65% | 41.8 | 4.6 | 0.6 | 10%; 15 ms |
| Shaped to `--link-gbps` | 9.85% | 40.6 | 0.1 | 1.0 | 10%; 15 ms |

Those runs had 26 cores. On 8 cores of a fully busy machine the budget held too, but the gap grew
by 23 to 65 ms.

### Cost and latency

```sh
tandem bench --nodes 8 --streams 1200 --start-rate 1500 --warmup 2s --duration 8s
```

| Figure | Result | Goal |
|---|---|---|
| CPU per token, all members | 26.7 (28.0) µs | 22.7 µs: **missed** |
| Streams per core | 937 (894) | 1,100: **missed** |
| Streams per core, relative to Valkey | 1.49 (1.43) | 2: **missed** |
| Protection delay, p50 | at most 0.75 (1.25) ms | |
| Protection delay, p99 | 3 to 5 ms | 2 ms: **missed** |
| First token of a short turn, p50 | 4.8 (5.1) ms | |
| First token of a short turn, p99 | 11.0 (12.6) ms | 10 ms beyond prefill: **missed** by 0.2 (1.8) ms |
| First token of a new session, p50; p99 | 6.4 (7.2) ms; 13.5 (16.5) ms | |
| Wire bytes over block bytes | 1.021 (1.021) | 1.03 |
| Node memory over block bytes | 1.059 (1.060) | 1.10 |
| Gateway memory per stream | 10.0 (10.9) KiB | 16 KiB; **missed** with HTTPS, see below |

The first-token rows add `--prompt-tokens 8 --max-tokens 200 --stagger 0.99`, and for turns
also `--turns 100 --input-tokens 8 --think-time 100ms`. That starts 240 turns a second. They
include 0.8 ms of prefill, a new connection, and the generator's poll interval of 1 to 4 ms.

| Variant | Further flags | CPU per token, µs | Gateway KiB per stream |
|---|---|---|---|
| Chat Completions | `--duration 5s --api chat` | 31.8 (34.5) | 9.8 (10.0) |
| Responses | `--duration 5s --api responses` | 31.1 (32.2) | 12.8 (13.4) |
| Mutual TLS and HTTPS | `--duration 5s --tls --https-cert F --https-key F --ca F` | 35.2 (42.2) | 25.2 (25.2) |
| Turns of 200 tokens | As for first tokens | 37.5 (42.6) | |
| Sessions of 200 tokens | As for first tokens | 62.2 (71.6) | |

So a turn costs about 2 ms of CPU, and creating and deleting a session 7 ms (computed).
With HTTPS and prompts of 10,000 tokens, a stream took 41 KiB (one run, as of d0e6a19), because
`crypto/tls` keeps its input buffer. A proxy that terminates TLS takes that cost off the gateway.

One token's CPU time, in µs, is computed from the shares of a `perf record -g` profile, as of d0e6a19,
before session state was prefetched. The roofline is the sum of microbenchmarks on the same type of machine.

| Member | Work | Tandem | Roofline |
|---|---|---|---|
| Gateway | Format the event and write it to the client | 10.0 | 11.9 |
| | Read and fence frames; thread wake-ups | 1.9 | |
| Nodes | Engine, block checksum and the owner's page faults | 2.5 | 1.7 |
| | Send, receive and check blocks; the buddy's page faults | 3.7 | 3.2 |
| | Send and receive frames | 2.9 | 0.3 |
| | Session state machine | 5.0 | |
| | Thread wake-ups and the Go scheduler | 2.2 | |
| | Metrics, garbage collection and the rest | 0.8 | |
| Coordinator | Heartbeats and leases | 0.5 | |
| | **Total** | **29.5** | **17.2** |

### Alternatives

```sh
CLUSTER_FLAGS="--nodes 8" SYSTEMS="tandem /path/to/baseline/tandem valkey valkey-huge-pages replay" \
  baselines/compare.sh --streams 1200 --start-rate 1500 --warmup 2s --duration 8s
CLUSTER_FLAGS="--nodes 4 --instant-prompts" SYSTEMS="tandem valkey-huge-pages replay" \
  baselines/compare.sh --streams 4 --prompt-tokens 100000 --max-tokens 10000 --fault kill --faults 1
```

| System | CPU per token, µs | Nodes | Gateway | etcd or Valkey | Crash pause, ms |
|---|---|---|---|---|---|
| Tandem | 26.7 (28.0) | 15.0 | 11.1 | 0.5 | 50 (50) |
| Tandem before tuning, commit 4e1d4b2 | 43.7 (44.4) | 30.2 | 13.0 | 0.7 | |
| Valkey 9.1, huge pages | 39.9 (47.1) | 12.6 | 17.3 | 10.1 | 513 (714) |
| Valkey 9.1 | 47.6 (52.0) | 13.4 | 18.5 | 15.7 | |
| Token replay (a model of that approach) | 23.4 (27.4) | 5.7 | 17.7 | | 10,038 (10,052) |

The second row and the crash column are as of d0e6a19. That column has one context of 100,000 tokens
on each node of a busy machine. The Valkey variant downloads that context with no link budget.
Token replay is the cheapest while nothing fails, because it copies nothing.

### Context length

Blocks are scaled down here so that the largest contexts fit.

```sh
# CPU; the three sizes ran at the same time
tandem bench --nodes 2 --streams 100 --block-size 16 --link-gbps 100 --instant-prompts \
  --prompt-tokens N --max-tokens 20000 --start-rate 20 --warmup 5s --duration 5s
# First tokens and crashes, one run each
tandem bench --nodes 8 --streams 24 --block-size 1024 --instant-prompts --prompt-tokens N \
  --max-tokens 100 --turns 2 --input-tokens 8 --duration 6s
tandem bench --nodes 8 --streams 24 --block-size 1024 --instant-prompts --prompt-tokens N \
  --fault kill --faults 3
```

| Context tokens | 1,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| CPU per token, µs | 30.8 (30.8) | 31.0 (32.5) | 32.0 (34.0) |
| First token of a new session, without prefill time, p50 (max), ms | 5.1 (6.6) | 74 (118) | 1,596 (2,689) |
| First token of a later turn, p50 (max), ms | 2.1 (3.5) | 1.8 (3.7) | 1.4 (14) |
| Crash pause, median (worst) of 3, ms | 33 (34) | 35 (40) | 131 (132) |

Unless the new buddy is its standby, a stream resumes after its log is sent: 5 MB for a million tokens.

Reading a stream of 266,298 tokens again from its start took 303 ms (one run):

```sh
tandem bench --streams 1 --token-rate 0 --block-size 4096 --max-tokens 1000000 --replay 1 --duration 6s
```

## Long runs

Measured once each at commit 48ed6a1, on some cores of a machine with other work. Every token was verified.

| `tandem bench` flags | Result | Goal |
|---|---|---|
| `--nodes 10 --streams 1400 --max-tokens 800 --memory 2100MiB --fault kill --fault-interval 0s --duration 30m` | At 82% CPU on 6 cores, over 303 crashes and repairs, no healthy node was replaced. Crash pauses were 231 (410) ms. | No false failover at 80% |
| `--nodes 6 --streams 96 --block-size 4096 --memory 6G --max-tokens 225000 --stagger 0 --fault random --fault-interval 3s --duration 91m --max-pause 3s` | On 4 cores, over 634 faults, streams passed a mean of 216,388 tokens, each on one connection. The longest pause was 1.03 s. 15 sessions failed over from healthy nodes. | 216,000 tokens in 90 minutes |

In the second run, blocks are scaled down 16 times. Goroutines, descriptors and the gateway's memory
(33 to 35 MiB) stayed flat. The nodes' memory beyond the blocks did not, which **misses** that goal.
Their heap grew with the session logs to 1.4 GiB, about 35 bytes for each token and copy, or 1% of
full-size blocks. Another 3.1 GiB at the end was probably freed blocks, which a busy node returns slowly.

## Separate machines

Measured once each, on virtual machines joined by user-space tunnels with a round trip of
about 2 ms, with mutual TLS and three coordinators. Their processors differ by up to a
factor of two. Every token was verified, and no session was lost.
[journal/fleet.md](fleet.md) discusses each miss.

[benchmarks/fleet.sh](../benchmarks/fleet.sh) starts each host's part. Run `tandem certs --dir tls`
once, copy the directory to all hosts, and set the variables that the script lists.

### One node on each machine

```sh
fleet.sh coordinator                                       # 3 hosts
fleet.sh nodes 1 RACK --max-procs 2 --instant-prompts --memory 14G   # 16 hosts of 4 cores, 8 racks
fleet.sh gateways 2                                        # 2 hosts of 8 cores, then one of:
fleet.sh load 2 --streams 600 --start-rate 50 --max-tokens 6000 --stagger 0 --duration 230s
fleet.sh load 2 --streams 42 --start-rate 2 --prompt-tokens 100000 --max-tokens 16000 --stagger 0 --duration 190s
```

Nothing is scaled down. The second column used 15 nodes. These runs predate the 2,000-node
run below and the fixes since.

| Longest pause, ms | 2,400 streams | 168 contexts of 100,000 tokens |
|---|---|---|
| SIGKILL | 174 | 175 |
| Power loss | 365 | 277 |
| Machine destroyed | 716 | 335 |
| Partition | 358 | 429 |
| Partition, outgoing only; incoming only | 370; 369 | 291 |
| Partition from the gateways only | 529 | |
| 1% packet loss on one node | 625, with false failovers | 100 |
| 30 ms of delay on one node | 171 | 105 |

### Scaling

```sh
fleet.sh coordinator                                       # 3 hosts of 8 cores
fleet.sh nodes 4 RACK --max-procs 1 --instant-prompts --memory 3G \
  --block-size 4096 --link-gbps 0.625 --scatter-width 16   # 280 hosts of 4 cores, 28 racks
fleet.sh gateways 1                                        # 78 hosts of 8 cores
GOMAXPROCS=3 fleet.sh load 1 --block-size 4096 --streams 2154 --start-rate 32 \
  --max-tokens 11000 --stagger 0 --allow-resume --start-at TIME --until TIME
fleet.sh signal TIME KILL node-0      # a crash; STOP for a cutoff
fleet.sh signal TIME KILL 'node-*'    # on a rack's hosts, and on all coordinators:
fleet.sh signal TIME KILL leader
tandem bench merge */*-load-0.json
```

All figures are measured. The scatter width is below the default, because the tunnels
cannot carry more packets. The first column used 100 and 28 hosts, with
`--streams 2143 --start-rate 47 --max-tokens 15500`, and is the only one with standbys and
the [fixes for etcd's burst](etcd-burst.md). Its contexts grew to 13,800 tokens,
and the others' to 10,000. The last column used 5 nodes on 3 cores and 3,192 streams a
gateway, which saturated some hosts. Without standbys, a node's cores and peers were the
same at 200 nodes as at 1,120 and, with the last column's setup, as at 2,000. Faults were signals, and a rack had
40 nodes. A pause is the longest gap at any client, so it includes the gaps that occur without faults.
For the gateway fault, one host ran `fleet.sh gateways 2`, and its generator added
`--gateways http://127.0.0.1:8081 --skew 8`.

| | 400 nodes | 1,120 nodes | 2,000 nodes | Goal |
|---|---|---|---|---|
| Commit | ba73f9b | 3ee5a97 | ccb965d | |
| Blocks and link scaled down; scatter width | 16×; 16 | 16×; 16 | 32×; 8 | |
| Streams | 60,004 | 168,012 | 300,048 | 300,000 |
| Tokens verified | 763 million | 1.45 billion | 2.23 billion | all |
| CPU use of node hosts; gateway hosts | 49%; 57% | 44%; 55% | 60%; 80% | |
| A node's cores | 0.161 | 0.168 | 0.137 | within 20% |
| A node's peers; open files | 35; 80, and 106; 195 after the third rack | 36; 81 | 19; 48 | within 20% |
| Cold start until every member is ready | 2 s | 76 s, **missed**: one host could not reach etcd; 5 s for 99% | 30 s | 60 s |
| Token gap, p99.9 at the median gateway | 102 ms | 68 ms | | |
| Longest gap of a second without faults, median (worst) | 179 (274) ms | 127 (174) ms | 190 to 360 ms | |
| Crash, median pause at gateways | 83 ms at 1,700 tokens | 82 to 110 ms | 105 ms | |
| Crash | 187 ms at 1,700 tokens, 929 ms at 11,400 | 168, 206, 254 ms | 233 ms | 150 ms: **missed** |
| Cutoff | 440 ms at 2,100 tokens, 516 ms at 12,300 | 496, 437 ms | 510 ms | 400 ms: **missed** |
| Rack killed with etcd's leader | 2.93 s at 9,200 tokens | 1.61 s | 2.24 s | 1.5 s: **missed** |
| Rack frozen with etcd's leader | 1.57 s at 2,900 tokens, 2.41 s at 5,700 | 3.12 s | | 1.5 s: **missed** |
| Gateway killed, until resumed on another | | 520 ms | 736 ms | |
| Full protection after a node's loss, worst | 22 s, at 11,400 tokens | 4.3 s | 19.8 s | 15 s: **missed** at 400 and 2,000 nodes |
| Full protection after the killed rack; the frozen one | 55 s; 14, 26 s | 13 s; 20 s | 47 s | |
| Sessions failed over from healthy nodes | 382 | 35 | 1,237 | 0: **missed** |
| Longest pause outside these faults | 1.33 s, with a coordinator frozen | 747 ms | 23 s | 3 s: **missed** at ccb965d |

At 400 nodes each rack fault took one election, and half of its streams resumed within 0.83 s.
The longest pause grew with the context, probably because a successor suspected the standby
while still connecting to it, and sent the whole log to another node. One of 10 racks also
leaves each survivor three times as much to repair as one of 28.

A buddy now connects to the standby in advance. That was measured only on 200 nodes in 10
racks, with the first column's commands on half as many hosts, 30,002 streams and 414 million
verified tokens. It is an easier case: a survivor moves as many sessions, but etcd gets half
the swaps and more standbys are partners.

| Rack with etcd's leader: frozen at 5,700 tokens; killed at 9,200 | 400 nodes, ba73f9b | 200 nodes, 92a4c49 | Goal |
|---|---|---|---|
| Longest pause | 2.41; 2.93 s | 2.05; 1.42 s | 1.5 s: **missed** when frozen |
| Slowest preparation of a failover | 1.81; 2.48 s | 0.67; 1.08 s | |
| Suspicions of healthy nodes within 1.5 s | 1,043; 1,791 | 23; 60 | |
| A node's peers before the fault | 58; 80 | 127; 140 | |

The 2.05 s includes a swap of 1.06 s, probably sent to the frozen coordinator. Peers are no
longer constant: without a fault, they rose from 35 to 127 once the logs had standbys. The
bound is the partners plus twice a node's streams, about 335 here (computed).

## Directory at fleet load

```sh
go run ./internal/directory/fleetbench -records 200000 -scenarios node,rack,killed-leader,frozen-leader
```

Measured on an otherwise idle 32-core machine: three coordinators, 2,000 clients, TLS and 2,000
session starts a second. Each swap follows a read. Cells are the median (worst) of six
bursts at 07cf5e5 for swaps, otherwise of three runs as of deb2004.

| Figure | Result |
|---|---|
| All members register and see each other | 7.1 (8.1) s |
| Session start, p50; p99 | 4.3 (4.3) ms; 15 (19) ms |
| A node's 300 swaps | 32 (48) ms |
| The same with the leader killed | 426 (518) ms |
| A rack's 12,000 swaps | 0.60 (0.67) s |
| The same with the leader killed | 1.11 (1.26) s |
| The same with the leader frozen | 0.98 (1.21) s |
| Longest failover of a node during a compaction | 85 (100) ms |
| Longest session start during a compaction | 81 (105) ms |

The compaction rows have a million records (`-scan=false -soak 60s -repeats 0`), with
`compactionInterval` shortened to 60 s in the source.

One run with the normal interval and all processes on one 8-core machine
(`-members 200 -scan=false -repeats 0 -soak 20m`) had a longest failover of 1.08 s. After its
last four compactions the file had 898, 901, 915 and 917 MB, and a coordinator used 3.7 GB of
memory. On 8 cores of a machine with other work, the same run had failovers of up to 11 s.

Coordinators need their cores. On 8 cores of a busy machine, with 1,200 clients and 100,000 records,
a rack's swaps with a frozen leader took 1.06 (1.23) s with `--max-procs 2`, and 1.74 (2.18) s with all three
pinned to the same two cores (6 and 9 bursts at 07cf5e5).

## Simulated fleet

**Simulated**, one run each as of 1c089b5, with the production state machines and virtual blocks: 2,000 nodes in
50 racks, each with 150 contexts of 100,000 tokens at 10 Gbit/s. One simulated token stands for 32,
and link and streams run four times faster against the protocol's timers; both overstate repair
times. No healthy node was replaced. [journal/fleet-simulation.md](fleet-simulation.md)
has the model, and what would break first at 10,000 nodes.

```sh
GOMEMLIMIT=28GiB go run ./internal/testtools/sim/fleet -token-scale 32 -time-scale 4 SCENARIO
```

The bound is the time that the budget needs for the busiest survivor's copies.

| Scenario | Sessions hit; lost | Longest pause | Most inherited | Full protection (bound), s |
|---|---|---|---|---|
| `crash` | 281; 0 | 35 ms | 2 | 11.6 (8.7); the goal is 15 |
| `rack`, 40 nodes | 12,015; 0 | 1.65 s; the goal of 1.5 s is **missed** | 9 | 61 (49) |
| `clustered`, 20 crashes in 5 s | 6,217; 0 | 43 ms, without 27 rebuilds | 8 | 59 (50) |
| `simultaneous`, 20 nodes at once | 6,126; 28 | 770 ms | 11 | 86 (70) |
| `restart-rack` | 0; 0 | | 10 | Never lost; drained in 71 s |

A few pairs of nodes share three sessions, and their repair would take about 17 s (computed).

`restart-fleet`, with contexts scaled down 16 times, lost no session and kept full protection
through all 50 racks of 200 nodes, and through the first 10 racks of 2,000. Without a pause between
racks the spread gets worse: the busiest survivor of a rack would then copy 14 sessions, not 8.
