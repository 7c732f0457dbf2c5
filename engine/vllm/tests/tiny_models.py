"""Writes tiny random-weight models, without any download."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer, decoders, models, pre_tokenizers

CHAT_TEMPLATE = (
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}<|im_end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)
VOCABULARY_SIZE, END_TOKEN, HIDDEN_SIZE = 320, 257, 128
PRINTABLE_COUNT = 94
COMMON: dict[str, Any] = {
    "vocab_size": VOCABULARY_SIZE,
    "hidden_size": HIDDEN_SIZE,
    "num_hidden_layers": 4,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "max_position_embeddings": 4096,
    "tie_word_embeddings": False,
    "bos_token_id": None,
    "pad_token_id": None,
    "eos_token_id": END_TOKEN,
}
DENSE: dict[str, Any] = COMMON | {"intermediate_size": 256, "head_dim": 64}
EXPERTS: dict[str, Any] = DENSE | {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
# The CPU's MLA kernels need a latent of 512 + 64 elements.
MLA: dict[str, Any] = COMMON | {
    "intermediate_size": 256,
    "kv_lora_rank": 512,
    "q_lora_rank": 128,
    "qk_rope_head_dim": 64,
    "qk_nope_head_dim": 128,
    "v_head_dim": 128,
    # All layers are dense, because a router of experts amplifies rounding differences.
    "first_k_dense_replace": 4,
}
GATED_DELTA_NET: dict[str, Any] = DENSE | {
    "layer_types": ["linear_attention"] * 3 + ["full_attention"],
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 2,
    "linear_key_head_dim": 128,
    "linear_value_head_dim": 128,
    "mtp_num_hidden_layers": 1,
}


def create_tokenizer(
    control_tokens: Sequence[str] = (), text_tokens: Sequence[str] = ()
) -> transformers.PreTrainedTokenizerFast:
    """Return a byte-level tokenizer. Its small vocabulary makes sampling fast in Triton's interpreter."""
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({character: index for index, character in enumerate(alphabet)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(["<|im_start|>", "<|im_end|>", *control_tokens])
    tokenizer.add_tokens(["<think>", "</think>", "<tool_call>", "</tool_call>", *text_tokens])
    tokenizer.add_tokens([f"<unused{index}>" for index in range(VOCABULARY_SIZE - tokenizer.get_vocab_size())])
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, eos_token="<|im_end|>", chat_template=CHAT_TEMPLATE
    )


def create_matrix(row_count: int, column_count: int) -> torch.Tensor:
    return torch.randn(row_count, column_count) / float(column_count**0.5)


def write_model(
    directory: Path, config: transformers.PreTrainedConfig, loader: Any = transformers.AutoModelForCausalLM
) -> None:
    """Write weights of unit gain. With the default initialization, the output hardly depends on the cache."""
    torch.manual_seed(0)
    model = loader.from_config(config)
    for name, parameter in model.named_parameters():
        if parameter.dim() >= 2:
            parameter.data.normal_(std=parameter.shape[-1] ** -0.5)
        elif name.endswith("A_log"):
            # A slow decay makes the recurrent state matter for hundreds of tokens.
            parameter.data.fill_(-6)
        if name.endswith("self_attn.o_proj.weight"):
            # Attention averages hundreds of random values, so its output is small.
            parameter.data *= 4
    # Greedy output is then printable, with one character a token, and never ends.
    model.lm_head.weight.data[PRINTABLE_COUNT:] = 0
    model.save_pretrained(directory)
    create_tokenizer().save_pretrained(directory)


def write_drafted_model(directory: Path, config: transformers.PreTrainedConfig) -> dict[str, torch.Tensor]:
    """Write a model whose greedy output uses four tokens, so that a random drafter is sometimes right."""
    write_model(directory, config)
    weights: dict[str, torch.Tensor] = load_file(directory / "model.safetensors")
    rows = weights["lm_head.weight"][:2].clone()
    weights["lm_head.weight"].zero_()[:4] = torch.cat([rows, -rows])
    save_file(weights, directory / "model.safetensors")
    return weights


def write_eagle(directory: Path) -> None:
    weights = write_drafted_model(directory, transformers.LlamaConfig(**DENSE))
    prefixes = ("model.layers.0.self_attn", "model.layers.0.mlp", "model.layers.0.post", "model.embed_tokens")
    drafter = {name.removeprefix("model."): value for name, value in weights.items() if name.startswith(prefixes)}
    config = transformers.LlamaConfig(**DENSE, architectures=["LlamaForCausalLM"])
    config.num_hidden_layers = 1
    config.save_pretrained(directory / "drafter")
    drafter["fc.weight"] = create_matrix(HIDDEN_SIZE, 2 * HIDDEN_SIZE)
    save_file(drafter, directory / "drafter/model.safetensors")


def write_mtp(directory: Path) -> None:
    weights = write_drafted_model(directory, transformers.Qwen3_5TextConfig(**GATED_DELTA_NET))
    for name in [name for name in weights if ".layers.3." in name]:
        weights["mtp.layers.0." + name.partition(".layers.3.")[2]] = weights[name].clone()
    for name in ("norm", "pre_fc_norm_hidden", "pre_fc_norm_embedding"):
        weights[f"mtp.{name}.weight"] = torch.zeros(HIDDEN_SIZE)
    weights["mtp.fc.weight"] = create_matrix(HIDDEN_SIZE, 2 * HIDDEN_SIZE)
    save_file(weights, directory / "model.safetensors")


def write_adapter(directory: Path) -> None:
    modules, weights = ["q_proj", "k_proj", "v_proj"], {}
    for prefix in (f"base_model.model.model.layers.{index}.self_attn.{name}" for index in range(4) for name in modules):
        weights[f"{prefix}.lora_A.weight"] = create_matrix(8, HIDDEN_SIZE)
        weights[f"{prefix}.lora_B.weight"] = create_matrix(HIDDEN_SIZE, 8)
    (directory / "adapter").mkdir(exist_ok=True)
    save_file(weights, directory / "adapter/adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": modules}
    (directory / "adapter/adapter_config.json").write_text(json.dumps(config))


def write_gemma3(directory: Path) -> None:
    layer_types = ["sliding_attention"] * 3 + ["full_attention"]
    write_model(directory, transformers.Gemma3TextConfig(**DENSE, sliding_window=128, layer_types=layer_types))
    write_adapter(directory)


def write_mamba2(directory: Path) -> None:
    config = transformers.GraniteMoeHybridConfig(
        **COMMON,
        layer_types=["mamba"] * 3 + ["attention"],
        mamba_n_heads=4,
        mamba_d_head=64,
        mamba_d_state=64,
        mamba_chunk_size=64,
        num_local_experts=0,
        shared_intermediate_size=256,
        attention_multiplier=0.125,
    )
    write_model(directory, config)


def write_deepseek_v4(directory: Path) -> None:
    """Write no weights, because vLLM expects FP8 ones. Serve the model with --load-format random."""
    sizes: dict[str, Any] = {
        "hidden_size": 256,
        "num_attention_heads": 16,
        "num_key_value_heads": 1,
        "num_hidden_layers": 3,
    }
    # Its signature lacks the fields of quantization.
    config_class: Any = transformers.DeepseekV4Config
    config = config_class(
        **COMMON | sizes,
        architectures=["DeepseekV4ForCausalLM"],
        layer_types=["sliding_attention", "compressed_sparse_attention", "heavily_compressed_attention"],
        mlp_layer_types=["moe"] * 3,
        q_lora_rank=128,
        o_lora_rank=128,
        o_groups=2,
        # The CPU's router supports only the published numbers of experts.
        n_routed_experts=256,
        num_experts_per_tok=6,
        moe_intermediate_size=128,
        expert_dtype="fp8",
        topk_method="noaux_tc",
        quantization_config={
            "quant_method": "fp8",
            "activation_scheme": "dynamic",
            "fmt": "e4m3",
            "scale_fmt": "ue8m0",
            "weight_block_size": [128, 128],
        },
    )
    config.save_pretrained(directory)
    create_tokenizer().save_pretrained(directory)
    save_file({}, directory / "model.safetensors")


def write_deepseek_v3(directory: Path) -> None:
    write_model(directory, transformers.DeepseekV3Config(**MLA))


def write_mistral(directory: Path) -> None:
    write_model(directory, transformers.MistralConfig(**DENSE, sliding_window=128))


def write_experts(directory: Path) -> None:
    write_model(directory, transformers.Qwen3MoeConfig(**EXPERTS))
