# Flat memory over 90 minutes

## Problem

In the [previous run](fleet-with-real-logs.md#90-minutes-with-nodes-that-never-restart), a node's heap without logs grew from 20 to 28 MB, and a gateway's from 7 to 14. Heap profiles of a 5-minute run with turns of 8 tokens showed prefix hints and cached records that remained after their sessions had ended. Like the event history, they were limited only by a count that takes hours to reach.

| Structure | Why it grew | Now |
|---|---|---|
| Prefix hints, up to 100 MB | A withdrawal goes only to the current index nodes, so each change of the ring left hints behind. Above 32 nodes, only a sample of withdrawals reaches the root's index nodes (from the code). | Each tick examines one hint older than a minute, and drops it if the ring assigns it elsewhere. Every hint expires after `--idle-timeout` plus 10 minutes. |
| A gateway's records, up to 131,072 | A gateway does not learn that a session has expired | They last 5 to 10 minutes while others arrive. A later turn costs one read of etcd. |
| Events, up to 32,768 of each kind | No limit on age | Only the latest 1,024 of each kind outlast 10 minutes |

We rejected hints that owners refresh, which would open connections all over a large fleet, and the deletion of events with their session, because operators ask afterwards. The three changes were measured only together.

## The run

At 4d90048, with the cluster and its clients on two cores:

```sh
tandem cluster --port 0 --nodes 6 --racks 3 --gateways 2 --tls --block-size 256 --instant-prompts \
  --memory 1GiB --idle-timeout 30s --cache-timeout 30s --abandon-timeout 5s
run_load() { tandem bench --gateways "$URLS" --block-size 256 --duration 90m "$@"; }
run_load --streams 48 --prompt-tokens 100000 --max-tokens 800 --turns 2 --input-tokens 500 &
run_load --streams 24 --api chat,responses,responses-history,responses-stored --model fake \
  --system-tokens 1000 --prompt-tokens 2000 --max-tokens 16 --turns 3 --branch-share 0.1 &
run_load --streams 8 --prompt-tokens 500 --max-tokens 8 --turns 3
```

A script abandoned two more streams a second. It also killed, froze for 2 s and drained one of nodes 3 to 5 in turn, 8 s after the last one was ready again: 555 faults. The other members never restarted. Every 30 s it forced a collection with `/debug/pprof/heap?gc=1`, under `GODEBUG=memprofilerate=65536`, and read `/metrics` and `/proc`.

The generators verified 17.7 million tokens in 594,000 turns of 200,000 sessions, with no refusal or broken connection. Nodes 0 to 2 recomputed no block. One false suspicion between two of them failed over 7 sessions. The longest pause was 1,242 ms, which we did not examine. For 10 minutes, the simulator's tests ran on the same cores at idle priority.

| Median of minutes | 10 to 30 | 30 to 50 | 50 to 70 | 70 to 90 |
|---|---|---|---|---|
| Node, heap without logs and block lists, MB | 10.5 | 12.0 | 12.6 | 12.8 |
| Node, resident MB | 271 | 275 | 275 | 274 |
| Gateway, heap MB | 5.9 | 5.9 | 6.2 | 5.9 |
| Gateway, resident MB | 52.7 | 53.2 | 53.8 | 54.2 |
| Coordinator, heap MB | 14.8 | 14.3 | 14.3 | 14.5 |
| Coordinator, resident MB | 128 | 128 | 129 | 128 |

Heaps are the totals of the profiles, with `-ignore 'sessionlog\.|blockindex\.'`. The workload differs from the previous run's, so only the trends are comparable. Goroutines and descriptors were constant: 45 and 26 on a node, about 50 and 68 on a gateway, and 88 and 23 on the coordinator. Within 90 s of the load's end, a node had 64 to 70 MB resident.

What still grew:

- The fake engine's cache of 16,384 checkpoints, by 2.4 MB a node. It did not grow after minute 58.
- A gateway's resident size, by 1.5 MB in an hour with a flat heap. The profiler's own table of stacks is a likely cause, which we did not check.

**Wrong guess:** 4 MB under `runtime_SemacquireMutex` in the first profiles looked like a leak. It was not among the large entries at the finer sampling rate.

## The gateway's growth

One gateway served 220 short turns a second on four APIs, with five abandoned streams a second, and its heap was read every 30 s after a collection. Measured once.

| Turns | 0 | 32,000 | 73,000 | 140,000 | 201,000 | 266,000 |
|---|---|---|---|---|---|---|
| Heap, MB | 3.5 | 10.8 | 18.5 | 19.2 | 19.1 | 18.6 |
| Anonymous resident, MB | 11 | 22 | 32 | 36 | 35 | 34 |
| The profiler's table of stacks, MB | 1.42 | 1.65 | 1.73 | 1.80 | 1.84 | 1.87 |

Nothing leaks with the number of turns. Most of the growth is the index of the last 65,536 requests, about 10 MB, which is limited by count alone. At five requests a second it takes 3.6 hours to fill, or 3 MB an hour (computed). The rest is the cache of records. The profiler's table grows ever more slowly, as new stacks become rare, and does so faster at the finer sampling rate of the run above. We changed nothing. The run had no fault, so it does not show a leak for each restart of a node.
