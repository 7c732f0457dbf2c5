# An exact engine on llama.cpp

**Problem.** Tandem had only fake engines. A real one must give the same bits on the successor, which has
other neighbors in its batch, another slot and other prefill chunks.

## Settings

A prototype had found these, and llama.cpp's source explains them.

| Setting | Without it |
|---|---|
| A Q8_0 or BF16 cache | With F16, flash attention picks one of three kernels by batch size and context length. |
| BLAS unloaded | It takes over matrix products from 32 tokens. |
| Quantized weights, not repacked | AVX builds have different kernels for one token and for several. |
| A cache for each slot | Attention sums in the order of cells, which a unified cache reuses. |

The 8-bit cache costs no visible accuracy. Against `transformers` with 32-bit floats, SmolLM2's most likely token
agrees at 118 of 123 positions, with a mean error of 0.041 in its log probability. A BF16 cache gives 117 and
0.039. The prompts' tokens are identical. Five quantizations of the random model pass the conformance test, on
conda-forge's build and with a ggml compiled for AVX2. The default kernels fail it.

Exactness costs prefill. One stream of 254 input and 96 output tokens gets 46 tokens a second, against 65 from
`llama-server` with the same cache and BLAS. `--llama-inexact` turns the defaults back on. Its speed was not measured.

## Binding

| Option | Finding |
|---|---|
| cgo | Needs llama.cpp's headers and a C compiler for `go build ./...`. |
| yzma | Panics at start-up without libffi, so it would need a module of its own. |
| **purego directly** | It now passes structs by value on Linux. About 45 functions, in the main module. |

Blocks are rows of the cache's tensors, which have no accessor. The prototype found them with the evaluation
callback, which cannot be removed and then runs for every graph node of every step. A backend sampler sees the
graph too, and is removed after one token.

## One token in a block

The successor computes a partial block again. At 8,000 tokens, attention dominates and batching saves almost
nothing. Times in ms, on a shared Xeon:

| Tokens in a block | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| Longest first step, 4 threads | 60 | 121 | 221 | 812 |
| Longest first step, 1 thread | 195 | 369 | 656 | 2,721 |
| Import, 4 threads | 37 to 45 | 32 | 30 | 31 |

The planned 16 tokens would have missed the goal of 150 ms five times over. The price is a checksum and an index
entry for each 12 KB.

## Import

llama.cpp accepts only a whole saved sequence, so blocks are assembled in a buffer that stays mapped. The engine
protocol hands them over one at a time. Moving the scattered writes to four goroutines took `BenchmarkImport` from
71, 76 and 71 ms to 51, 50 and 47 ms on an overloaded Xeon. **The gain did not show in the median pause** on an
idle EPYC, with a step of 41 ms and 7 kills each:

| Import | Pauses, ms | Stock `llama-server` |
|---|---|---|
| One goroutine | 115, 124, 124, 129, 143, 153, 171 | 46.6 s |
| Four goroutines | 125, 127, 130, 132, 137, 139, 145 | 52.7 s |

A kill comes at a random point of a step, and the lost part counts as pause. The rest was not broken down.

## Scheduling

A step has one token of every running stream, and about 100 ms of prefill. A fixed chunk cannot do that: a token
takes 7 ms at the start of a context and 50 ms at 8,000. The planner counts multiplications and measures their
rate. The next token is drawn before pacing allows it. In the demo, that hid the failover: the longest gap was 26 ms.

Decoding, in tokens a second for each of three alternating rounds:

| Streams | Tandem | `llama-server`, same settings | Its defaults |
|---|---|---|---|
| 1 | 119, 114, 108 | 122, 104, 112 | 43, 49, 49 |
| 8 | 278, 330, 343 | 161, 160, 163 | 76, 81, 79 |

**A wrong guess:** `llama-server`'s 158 tokens a second for 8 streams, in a first run, were blamed on BLAS, which
its cache's rotation reaches. Turning the rotation off gave the 161 above. The cause is unknown, so the factor
of two says little about Tandem.

Each request had 254 input and 96 output tokens, on three unpaced nodes with 4 threads each. With the prefill
included, the medians were 46, 65 and 38 tokens a second for one stream, in the table's order, and 112, 95 and 54
for eight. `llama-server` always prefills with BLAS, which is faster and not exact. Its defaults are slow in
conda-forge's build, which lacks F16 instructions, and should do much better in a native build.

## Faults

Twelve clients run three-turn conversations with sampling, schemas and tools on four nodes. Nodes and engines are
killed or frozen, and nodes drained. A new cluster then repeats the conversations without faults. The machine was
overloaded by other work.

| Model and build | Faults | Turns changed | Longest pause |
|---|---|---|---|
| Random weights, conda-forge | 100 | 0 of 357 | 0.7 s |
| The same on two cores | 100 | 0 of 321 | 1.3 s |
| Random weights, default kernels | 10 | 37 of 39 | 0.5 s |
| SmolLM2, AVX2 | 100 | 0 of 273 | 2.1 s |
| SmolLM2, conda-forge | 15 | 0 of 60 | 2.5 s |

The first run with SmolLM2, on conda-forge's build, failed: 100 of 267 turns changed, and a pause took 5.3 s. It
kept no differences. A run with one fault showed the same symptoms, and each difference there was an empty chunk.
Chat Completions sends one as a keep-alive after 5 s of prefill, and the test had recorded them as output. It now
skips them, and also compares finish reasons. That 17-minute run was not repeated in full.

## Not done

- Only SmolLM2 and random weights were run. The refusals of sliding-window, recurrent and latent-attention models
  follow llama.cpp's API, but met no such file.
- The self-test takes about 4 s with SmolLM2 on one thread, at every restart of an engine. It grows with the model.
- Each turn imports its context, even if its slot still has it.
