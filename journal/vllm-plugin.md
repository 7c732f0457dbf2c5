# vLLM as a stock engine with a plug-in

The [first adapter](vllm-adapter.md) stepped vLLM's scheduler itself, and copied one kind of page. By its source, it could serve none of the eight models that agents use most: they have windows, recurrent state, indexers and drafters. It also turned asynchronous scheduling off.

Figures are measured on a CPU with tiny random models, unless they say otherwise.

## Where the adapter attaches

Both of the first two options were prototyped with a mock node.

| Option | Result |
|---|---|
| Extend the embedded scheduler to groups | It restores at any token. With an MTP drafter, recurrent state was silently wrong after 4 of 4 steps that accepted a draft. Ranks, packed pages and asynchronous scheduling would all have to be rewritten. |
| vLLM's offloading connector with an out-of-tree spec, and a scheduler subclass | Chosen. It restores at block boundaries, and was right at 16 of 16 with that drafter. |
| The same behind `vllm serve`'s HTTP API | It has no field for a turn's earlier output. Its stateless parser took 115 ms a token after 1,000 tokens, and 401 ms after 3,000. So the first process uses `AsyncLLM`, as `vllm serve` does, and keeps its own parsers. |

## Decisions

- **Objects have no keys.** The prototype passed vLLM's hashes to the node, and asked it for memory in each step. The group and the index suffice, and the staging memory is a pool of slots in the scheduler. No step waits for the node.
- **The scheduler does not know the limits.** The first process holds back tokens beyond a limit, and sends a pause only then. A stream that is not held back costs no message for a token. Aborting instead of pausing needs no subclass, but each resume would hash and look up the whole context again.
- **One way to resume.** After a preemption, an eviction or lost objects, the first process aborts the request, asks the node for its restore point, and adds a new request. Objects beyond the tokens that it has received are dropped, because an inexact engine may then generate others.
- **A repair instead of a reservation.** vLLM offers a recurrent state once, so it is lost if no slot is free, and the node may wait for it forever. Reserving for the worst step would take 58 GB for 128 streams of 450 MB (computed). There are eight slots, and a sequence that has stood at its limit for a second checks what the node lacks.
- **A prefix hit is capped below a due recurrent state**, which vLLM does not offer from its cache. For a model with only windows it is capped at the node's objects, because a hit has only the last window.
- **A paused request's objects are offered too.** vLLM retries a refused object only when it schedules the request, and the node unpauses the request only once it has the object.
- **A block's layers are adjacent on a GPU.** The connector's default layout would make 200,000 copies of 64 KiB for 100,000 tokens of Llama-3.1-8B, instead of 6,250 of 2 MiB (computed).
- **Only vLLM decides which ranks are equal.** It reports that for MLA. Ranks beyond a model's number of KV heads are equal too, but that number can differ between layers, and a wrong guess would give wrong answers.
- **The block memory is pinned read-only.** `--writable-block-memory` exists for drivers that refuse that. A silent fallback to unpinned memory was rejected, because it would stop all streams during each restore.

## Faults and wrong guesses

- **The fair share could starve every prefill of a hybrid model** (from the source). vLLM rounds a prefill's part down to whole blocks, so the share now has a block at least.
- **vLLM's data-parallel coordinator outlived a crash** of the first process. A shell that waits on a pipe now ends the process group.
- **A slow step looked like a lost object.** The check for a repair relied on a second of silence, so on two ranks and a busy host it restarted a sequence whose export was still in flight. The scheduler now reports when a paused request has no step or export in flight, and the check waits for that. With the second reduced to 10 ms, `test_cached_prompt_is_exported` fails without the report and passes with it.
- **Token 0 appeared after some restores**, which looked like a race of asynchronous scheduling. The mock node had written beyond the size of its block memory. The worker now checks the offsets.
- **A zeroed attention group did not change the MTP model's tokens.** Attention over hundreds of random values is nearly zero, so the tiny models amplify it.
- **A tiny model did not shorten `check-engine`**: 436 s for Gemma 3 with LoRA, which passed, against 280 s for SmolLM2. Forking vLLM's processes in the tests did shorten a start, from 38 to 20 s.
- **The renderer refused the models that the work was for.** DeepSeek-V4, Kimi-K3 and others have code instead of a Jinja template, and some of it returns tokens. No test found this, because the tiny models all have a template.

## Results

The longest gap in a stream on a cluster of three nodes, with a prompt of 620 tokens. Each is one run on five shared cores.

| Model | Engine's crash, s | Node's crash, s |
|---|---|---|
| Gemma 3 with LoRA | 0.25 | 0.21 |
| Qwen3.5 with MTP | 0.50 | 0.39 |
| Granite on two ranks | 0.44 | 0.26 |
| Llama with EAGLE | 0.35 | 0.61 |
| Qwen3-MoE on two data-parallel ranks | 0.38 | 0.30 |
| Mistral with only windows | 0.13 | 0.07 |
| DeepSeek-V3 on two ranks | 0.42 | 0.15 |

MLA was expected to need AMX, because the other CPU backend has no prefix cache to compare with. A restore that leaves one token to compute uses the reference's kernel, and its tokens are equal. The test of sparse MLA has not run, because vLLM's FP8 kernels need AMX. The prototype resumed it on such a CPU.

### Python's part of a restore

One traced restore of 6,250 objects each, with a one-layer model, 200,000 tokens and a mock node. The two runs differ by the machine's load.

| Part | First run, ms | Second run, ms |
|---|---|---|
| The first process: parameters, and the request | 14 | 21 |
| vLLM hashes the blocks | 17 | 23 |
| Lookups and allocation | 22 | 38 |
| Scheduling the first step | 38 | 8 |

In the first run, vLLM offered all imported objects for export again, which took 29 ms. The prototype had used `REQUEST_LEVEL` to get the objects of a prefix hit, but `CHUNK_LEVEL` offers those too. The second run has that. About 60 to 90 ms remain. With 13 GB at 50 GB/s, a restore on a GPU would take 0.35 s before its first step (computed).

Without the cap on a hit, the repair or the offers for paused requests, a test fails.
