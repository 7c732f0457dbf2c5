# The vLLM adapter

This adapter has since been [replaced](vllm-plugin.md). Operators run vLLM, and Tandem had no engine for it. All figures here were measured on a CPU with SmolLM2-135M, on a machine whose load average was 20 to 200 on 32 cores. Nothing ran on a GPU.

## Where the adapter attaches

| Option | Result |
|---|---|
| vLLM's HTTP server or `AsyncLLM`, with a KV connector | A resumed turn's output would have to be passed as prompt. In a prototype, penalties then differed, and a JSON answer differed at once. There is also no way to pause a request. |
| A fork | Users could not install vLLM's own wheels. |
| `EngineCore` in the adapter's process, with an out-of-tree connector | Chosen. It replays output into the request and its grammar, and pauses with `next_decode_eligible_step`. These are internals, so the version is pinned. |

Seeds need no state, because vLLM hashes the seed, the position and the token. Parsers and the detokenizer get a replay. That took 0.18 s for 7,900 tokens of text with the `hermes` parser, and 0.11 and 0.73 s for a call of 2,000 and 8,000 tokens. `qwen3_coder` took 0.17 s for 7,900.

Copies run on threads in each worker, through eight windows of the staging memory, and not in the connector's per-step hooks, so a restore does not advance at the pace of steps. Asynchronous scheduling is off: CPUs lack it, so it could not be tested, and an export would have to know which step has ended.

## Faults found

- **A takeover waited for another request's whole prefill.** vLLM gives a step's token budget to the oldest prefill. Its adaptive threshold divides the budget by all requests, which would give a prefill 81 of 8,192 tokens beside 100 streams. A fixed half is used up by two prefills. The adapter computes the max-min fair share instead, which uses the whole budget. Concurrent long prompts now finish together, and not one after the other.
- **vLLM reports a rank's exit only after shutting the others down**, so the adapter watches the workers itself.
- **`\u003c|im_end|>` in a past tool call became a control token**, because vLLM decodes the arguments after the adapter has escaped them.
- **`is_hybrid` is false for Jamba**, which this version loads through Transformers. So the connector also checks the cache's real groups.
- **The first version forced the worker into the engine's process.** `vllm serve` on a CPU uses a separate one, which also sets up OpenMP. The adapter now leaves that choice to vLLM.

## Failover

At 8,160 tokens with two threads, three runs each. A resend to `vllm serve` took 18 to 24 s.

| Version | Node's crash, s | Engine's crash, s |
|---|---|---|
| Worker in the engine's process | 0.51 to 0.75 | 0.94 to 1.01 |
| With huge pages for tensors | 0.51 to 0.61 | 0.79 to 0.93 |
| And a separate worker, as in `vllm serve` | 0.41 to 0.69 | 0.73 to 0.85 |

An engine's crash took longer because Linux [frees a process's memory before it closes its socket](crash-notification.md). With 2.2 GB that took 0.51 s, and 0.28 s with huge pages (one run each). A companion process, as nodes have, was not built: it would keep a GPU's mappings while the engine restarts.

## Throughput

Alternate runs gave 75 to 117% of `vllm serve`, following the background load. Running both at once did not help, because each core's contention differs: 69 to 110% with the worker in the engine's process, and 68 to 139% with a separate one. In a profile of `check-engine`, no function of the adapter's loop was among the 16 most costly. The model took 34% of the samples, and the interpreted kernels about 40%.

## The CPU build

We found no package of vLLM for CPUs, of oneDNN's source or of `triton-cpu`.

- vLLM needs two private headers of oneDNN. The first version copied a private structure's layout. The public query API returns the addresses of the same arrays, so the headers now use that.
- Triton's interpreter runs the GPU's model runner and sampler. vLLM's other CPU runner needs no Triton, but would test code that GPU users do not run.
- The first version compiled all three instruction sets, because its `sed` range ended at a blank line. A whole installation took 38 CPU-minutes with that, and 30 without.
- vLLM's CPU attention refuses the batch-invariant mode, so `--exact` has never passed `check-engine`.
- SmolLM2's nine heads cannot be divided between two ranks, so that test uses a random model. Zeroing either rank's half of the blocks changes its output.
