# Images and evaluation options on real engines

Figures are measured on a busy CPU machine, with tiny random models.

## A takeover must not process the history's images

vLLM needs each image's placeholder, its mask of embeddings and, with M-RoPE, its grid, also if the cache covers the image. A start has only tokens and digests.

| Option | Result |
|---|---|
| Process every image at a start | 100 screenshots of 1280 by 800 take 2.6 to 3.3 s, which alone exceeds the pause. Their pixels are 2.4 GB (computed). |
| A further field in the log for each image | It needs a change of the core, the wire format and the store. |
| Compress those values into the image's own tokens, after its digest | Chosen. A takeover with 100 screenshots and 107,411 tokens takes 0.73 to 0.80 s and reads no image. With one it takes 0.10 to 0.12 s. An image whose tokens are too few for the values is processed again. |

A render caches only an image's updates of the prompt, about 8 bytes a token, so a turn that adds one screenshot to 100 renders in 54 to 72 ms. vLLM's own cache keeps the pixels too, so its 4 GiB hold about 170 screenshots (computed). `engine/vllm/tests/benchmark_images.py 1 100` measured all of these, three times.

## Faults and wrong guesses

- **The restore position does not tell which pixels vLLM needs.** It computes the last token again, and more with a drafter. A worker that lacks pixels ends the engine. The scheduler now reports the real position instead of scheduling such a request, and the request is added again.
- **Fair prefills starved images.** On a GPU, vLLM never divides an image of Gemma 3 between steps. An equal share below an image's length scheduled nothing, forever. The share is now at least the longest image.
- **Placeholders overlap.** Gemma 3 joins the line feeds of two adjacent images into one token, which both ranges include. Qwen3-VL passed, and a comparison with Transformers on Gemma 3 found it.
- **vLLM may tokenize a whole prompt again** if it finds no image's mark among the tokens, which would turn a client's text into control tokens. Such a result is refused.
- **More than 1,024 biases, or 128 end tokens with `min_tokens`, raise an exception in vLLM's worker.** Its front end checks neither, so the gateway and the adapter do.
- vLLM excludes stop tokens until a grammar is complete, and fails a request whose grammar needs one. That counted as a failure of the engine, and is now invalid input.
- Images with recurrent state are unverified. A tiny Qwen3.5 needs bfloat16 on a CPU, in which the tiny vision model gives NaN in stock vLLM too. That attempt showed that the warm-up's prompt of one token ended the CPU's engine for Qwen3.5 without a drafter.
- A random model repeats one token whatever the image shows, so tests of answers' text proved little. They compare log probabilities.

## Stock servers

| | vLLM | SGLang | llama-server |
|---|---|---|---|
| `min_tokens` | Less the earlier output | The same | A finite bias against end tokens, and a second request once the minimum is reached. The server's own `ignore_eos` is an infinite bias, which would leave a complete grammar no token. |
| Log probabilities | The stream has either IDs or texts. The driver takes IDs, and caches texts. | Refused: they follow temperature and penalties, and have no IDs. | The server omits tokens that end inside a character. The driver ends the stream, and asks for each such distribution. |
| Images | See below. | Not tried | Not tried |

vLLM's `/inference/v1/generate` takes an expanded prompt only with processed pixels, 33 MB of base64 for a screenshot (computed). With image files it needs the prompt before the expansion, which no endpoint returns. The driver collapses each run of the mark, and checks at its start that the server expands that to the rendered prompt. Qwen3-VL passes. By its source Gemma 3 does not, and then counts as a model without vision.

## The offloading interface, read again

The manager's use of `lookup`, `commit_hits`, `prepare_store`, `keys_to_retry` and the order of a completed transfer's keys agrees with vLLM 0.36.0. Two things differ from its documentation or from Tandem's, without harm. `CHUNK_LEVEL` is documented to skip prefix hits, but skips only imported ones, which `test_cached_prompt_is_exported` checks. A drafter's part of a block depends on the token after it, which can change only how many drafts are accepted.
