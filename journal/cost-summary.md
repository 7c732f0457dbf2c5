# The cost figures with their rooflines

This entry collects the figures of several others, as they stood at b77dc055. Bold ones miss their goal. [performance.md](../docs/performance.md#cost) has the current summary.

The table gives the median and the range of three runs on a KVM guest with 32 AMD EPYC vCPUs. The host's load changed CPU times by up to 40%, so ratios from adjacent runs are the most reliable. The journal has every run, for [a step](cost-of-a-step.md), [fan-in](fan-in.md) and [the rest](token-and-block-paths.md), and derives the rooflines. Command 8 ran on an older build, which delayed acknowledgements between nodes and sent etcd more requests. Rows marked † were measured with two voters; the third adds 5 to 13% to the CPU per token.

| Figure | Measured | Goal | Roofline (computed) | Command |
|---|---|---|---|---|
| CPU per token, µs | **37** (36 to 46) | 25 | 18 | 1 |
| The same at 150 tokens/s in steps of three | 16 (13 to 16) | | | 7 |
| Streams per core over the cheaper Valkey's | **1.17** (0.95 to 1.36) | 2 | 2.1 | 1 |
| The same at 150 tokens/s in steps of three | **1.04** (0.96 to 1.14) | 2 | | 7 |
| CPU per token with the fan-in of 2,000 nodes, over that of three cells | 1.13 (0.96 to 1.14) | 1.25 | 1 | 8 |
| The same for 10,000 nodes | **1.46** (1.33 to 1.71) | 1.25 | 1 | 8 |
| Packets per token with the fan-in of 2,000 nodes, over those of three cells | 1.03 (0.90 to 1.06) | 1.25 | 1 | 8 |
| The same for 10,000 nodes | 1.13 (1.13 to 1.19) | 1.25 | 1 | 8 |
| The same two, only between members | 1.24 (1.09 to **1.33**); **1.45** (1.40 to 1.52) | 1.25 | 1 | 8 |
| CPU per token on 32 nodes with TLS and 256-byte blocks, µs | **49** (48 to 60) | 41 | 17 | 4 |
| A node's cores for 100 streams with 2 MiB blocks and TLS † | **2.1** (2.1 to 2.5) | 1.1 | 1.3 | 5 |
| Protection delay, p99, ms † | **3** (2.5 to 5) | 2 | 0.7 | 1 |
| Gateway memory per HTTP stream, KiB † | 11 (11 to 14) | 16 | About 8 | 1 |
| The same with HTTPS, at 8676767 † | 15 | 16 | 10 | 2 |
| CPU per turn, ms † | **1.4** (1.3 to 2.5) | 0.5 | 0.4 | 3 |
| CPU per session, ms † | **6.4** (5.9 to 7.8) | 2 | 1.1 in etcd | 3 |
| CPU per turn of Agent, with its 200 tokens, ms † | **111** (108 to 149) | 55 | 37 | 6 |

1. `baselines/compare.sh --start-rate 1500 --warmup 2s --duration 4s`.
2. `tandem bench --streams 4000 --max-tokens 400 --stagger 1 --duration 8s`, against an HTTPS cluster with `--max-streams 2000 --block-size 256`. A [longer run](request-cost.md) of an earlier commit gave **20**.
3. `tandem bench --block-size 256 --prompt-tokens 8 --max-tokens 10 --streams 200 --turns 1000 --input-tokens 8 --think-time 10ms`, or `--streams 100 --turns 1` for sessions, less the cost of ten tokens at `--max-tokens 2400`.
4. `tandem bench --nodes 32 --racks 8 --gateways 4 --block-size 256 --instant-prompts --tls --streams 4600 --start-rate 2500 --warmup 2s --duration 4s`.
5. `tandem bench --streams 400 --tls --block-size 2097152 --link-gbps 100 --prompt-tokens 8 --max-tokens 160 --stagger 1 --start-rate 200 --warmup 4s --duration 5s`. A node then sends and receives 1.05 GB/s, and the longest gap was 42 ms. A virtual machine that touches its memory for the first time needs a third more CPU, and had gaps of up to 196 ms.
6. `tandem bench --workload agent --time-scale 0.1 --duration 15s`. With so few streams, most of the cost is wake-ups.
7. As 1, with `CLUSTER_FLAGS='--nodes 4 --token-rate 150 --tokens-per-step 3 --block-size 14240'` and `--max-tokens 9000`.
8. A [slice of one cell](fan-in.md#measured), with as many chat streams for each node and gateway as in the fleet.

`go run ./benchmarks/requests` times a turn that adds 200 tokens to a history. These are the medians in ms at 8676767, with TLS on every connection:

| Tokens of history | 1,000 | With 128 tools | 100,000 | 1,000,000 |
|---|---|---|---|---|
| Session API | 1.8 | | 1.7 | 2.6 |
| Chat Completions | 2.8 | 6.0 | 8.4 | 48 |
| Messages | 2.2 | 6.1 | 8.3 | 52 |
| Responses, resent | 2.6 | 8.8 | 8.2 | 48 |
| Responses, resent and stored | 2.7 | 11 | 8.1 | 65 |
| `previous_response_id` | 2.2 | 7.9 | 2.5 | 3.8 |
| Roofline: validating the resent JSON | 0.05 | 0.3 | 0.5 | 5 |

In the agent benchmark, with 64 KiB blocks, the median for 100,000 tokens is [10 to 12 ms](prefix-lookup.md). The row for `previous_response_id` holds for the fake engine. With llama.cpp, its time grows with the history.
