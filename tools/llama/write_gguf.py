"""Writes the Q8_0 GGUF files that the demo and the tests use."""

import argparse
import itertools
import json
import string
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import safetensors
from huggingface_hub import snapshot_download
from numpy.typing import NDArray

SMOLLM2_REPOSITORY = "HuggingFaceTB/SmolLM2-135M-Instruct"
CHATML_TEMPLATE = (
    "{% for message in messages %}"
    "{{ '<|im_start|>' + message.role + '\n' + message.content + '<|im_end|>\n' }}"
    "{% endfor %}"
    "{% if add_generation_prompt %}{{ '<|im_start|>assistant\n' }}{% endif %}"
)

Tensor = NDArray[np.float32]
Config = dict[str, Any]


@dataclass
class Tokenizer:
    """A byte-level BPE vocabulary and its chat template."""

    tokens: list[str]
    control_tokens: set[str]
    merges: list[str]
    chat_template: str


def write_model(
    path: Path, config: Config, tokenizer: Tokenizer, tensors: Iterable[tuple[str, Tensor]]
) -> None:
    """Write a Llama model. config has the keys of Hugging Face's config.json."""
    partial_path = path.with_suffix(".partial")
    writer = gguf.GGUFWriter(partial_path, "llama")
    writer.add_file_type(gguf.LlamaFileType.MOSTLY_Q8_0)
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokenizer.tokens)
    writer.add_token_types(
        [
            gguf.TokenType.CONTROL if token in tokenizer.control_tokens else gguf.TokenType.NORMAL
            for token in tokenizer.tokens
        ]
    )
    writer.add_token_merges(tokenizer.merges)
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)
    writer.add_chat_template(tokenizer.chat_template)
    matrix_type = gguf.GGMLQuantizationType.Q8_0
    for name, tensor in tensors:
        if tensor.ndim == 1:
            writer.add_tensor(name, tensor)
        else:
            writer.add_tensor(name, gguf.quantize(tensor, matrix_type), raw_dtype=matrix_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    partial_path.replace(path)


def interleave_rotary_rows(matrix: Tensor, head_count: int) -> Tensor:
    """Reorder each head's rows: transformers rotates halves, llama.cpp adjacent pairs."""
    return matrix.reshape(head_count, 2, -1, matrix.shape[1]).swapaxes(1, 2).reshape(matrix.shape)


def read_tensors(path: Path, config: Config) -> Iterator[tuple[str, Tensor]]:
    """Yield the BF16 tensors of a safetensors file with llama.cpp's names and row order."""
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    sources = safetensors.deserialize(path.read_bytes())  # type: ignore[no-untyped-call]
    for source_name, source in sorted(sources):
        name = names.get_name(source_name, try_suffixes=[".weight"])
        if name is None or source["dtype"] != "BF16":
            raise ValueError(f"unexpected tensor {source_name} of type {source['dtype']}")
        bits = np.frombuffer(source["data"], np.uint16).astype(np.uint32) << 16
        tensor = bits.view(np.float32).reshape(source["shape"])
        if ".attn_q." in name:
            tensor = interleave_rotary_rows(tensor, config["num_attention_heads"])
        if ".attn_k." in name:
            tensor = interleave_rotary_rows(tensor, config["num_key_value_heads"])
        yield name, tensor


def write_smollm2(path: Path) -> None:
    """Download SmolLM2-135M-Instruct and convert it."""
    directory = Path(
        snapshot_download(SMOLLM2_REPOSITORY, allow_patterns=["*.json", "model.safetensors"])
    )
    config = json.loads((directory / "config.json").read_bytes())
    source = json.loads((directory / "tokenizer.json").read_bytes())
    settings = json.loads((directory / "tokenizer_config.json").read_bytes())
    token_ids = source["model"]["vocab"]
    tokenizer = Tokenizer(
        tokens=sorted(token_ids, key=token_ids.get),
        control_tokens={token["content"] for token in source["added_tokens"]},
        merges=source["model"]["merges"],
        chat_template=settings["chat_template"],
    )
    write_model(path, config, tokenizer, read_tensors(directory / "model.safetensors", config))


def build_small_tokenizer() -> Tokenizer:
    """Return ChatML's control tokens, all bytes, and all pairs of lowercase letters."""
    control_tokens = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"]
    # GPT-2 spells the bytes that are not printable with the code points from 256.
    printable = {*range(33, 127), *range(161, 173), *range(174, 256)}
    substitutes = itertools.count(256)
    byte_tokens = [chr(byte if byte in printable else next(substitutes)) for byte in range(256)]
    pairs = list(itertools.product(string.ascii_lowercase, repeat=2))
    return Tokenizer(
        tokens=control_tokens + byte_tokens + ["".join(pair) for pair in pairs],
        control_tokens=set(control_tokens),
        merges=[" ".join(pair) for pair in pairs],
        chat_template=CHATML_TEMPLATE,
    )


def write_random_model(path: Path, seed: int) -> None:
    """Write a model with one million random weights, whose output splits many characters."""
    width, cache_width, inner_width, layer_count = 256, 128, 256, 2
    config = {
        "max_position_embeddings": 4096,
        "hidden_size": width,
        "num_hidden_layers": layer_count,
        "intermediate_size": inner_width,
        "num_attention_heads": width // 64,
        "num_key_value_heads": cache_width // 64,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e5,
        "bos_token_id": 1,
        "eos_token_id": 2,
    }
    tokenizer = build_small_tokenizer()
    generator = np.random.default_rng(seed)

    def draw_matrix(row_count: int, column_count: int, gain: float = 1) -> Tensor:
        matrix = generator.normal(0, gain / column_count**0.5, (row_count, column_count))
        return matrix.astype(np.float32)

    ones = np.ones(width, np.float32)
    tensors = {
        "token_embd": draw_matrix(len(tokenizer.tokens), width),
        "output_norm": ones,
        "output": draw_matrix(len(tokenizer.tokens), width, gain=3),
    }
    for layer in range(layer_count):
        tensors |= {
            f"blk.{layer}.attn_norm": ones,
            f"blk.{layer}.attn_q": draw_matrix(width, width, gain=1.4),
            f"blk.{layer}.attn_k": draw_matrix(cache_width, width, gain=1.4),
            f"blk.{layer}.attn_v": draw_matrix(cache_width, width),
            f"blk.{layer}.attn_output": draw_matrix(width, width, gain=0.3),
            f"blk.{layer}.ffn_norm": ones,
            f"blk.{layer}.ffn_gate": draw_matrix(inner_width, width),
            f"blk.{layer}.ffn_up": draw_matrix(inner_width, width),
            f"blk.{layer}.ffn_down": draw_matrix(width, inner_width, gain=0.15),
        }
    write_model(path, config, tokenizer, ((f"{name}.weight", tensors[name]) for name in tensors))


def main() -> None:
    """Write the model that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=["smollm2", "random"])
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--seed", type=int, default=1, help="seed of the random weights")
    arguments = parser.parse_args()
    if arguments.model == "smollm2":
        write_smollm2(arguments.output_path)
    else:
        write_random_model(arguments.output_path, arguments.seed)


if __name__ == "__main__":
    main()
