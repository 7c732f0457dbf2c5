"""The engine's description for the hello message."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from pathlib import Path

import torch
from transformers.utils.hub import cached_file
from vllm import envs
from vllm.config import ModelConfig, VllmConfig
from vllm.lora.request import LoRARequest
from vllm.platforms import current_platform

from . import VLLM_VERSION
from .chat import FEATURES
from .layout import Group
from .messages import Message
from .ranks import Rank

# It covers a kernel's compilation at its first use.
PROGRESS_TIMEOUT_MS = 30_000


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def hash_weights(name: str, config_name: str, revision: str | None = None) -> list[str]:
    """Hash a checkpoint, and not the loaded parameters, which some kernels replace with private copies."""
    directory = Path(str(cached_file(name, config_name, revision=revision, local_files_only=True))).parent
    paths = sorted(directory.glob("*.safetensors"))
    if not paths:
        raise ValueError(f"{directory} has no *.safetensors; tandem-vllm identifies weights by those files")
    with ThreadPoolExecutor() as threads:
        return list(threads.map(hash_file, paths))


def hash_adapter(adapter: LoRARequest) -> list[str]:
    config_path = cached_file(adapter.lora_path, "adapter_config.json", local_files_only=True)
    return [
        adapter.lora_name,
        hash_file(Path(str(config_path))),
        *hash_weights(adapter.lora_path, "adapter_config.json"),
    ]


def list_rope_settings(model: ModelConfig) -> list[int]:
    """Return the engine's settings that change how keys are rotated. LongRoPE selects its factors by max_model_len."""
    rope_parameters = getattr(model.hf_text_config, "rope_parameters", None)
    return [model.max_model_len] if "longrope" in str(rope_parameters) else []


def list_image_settings(model: ModelConfig) -> list[object]:
    """Return the settings that change an image's embeddings or their number."""
    if (config := model.multimodal_config) is None:
        return []
    return [model.hf_image_processor_config, config.mm_processor_kwargs, config.media_io_kwargs]


def hash_json(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True, default=str).encode()).hexdigest()[:24]


def compute_capacity(groups: list[Group], block_count: int, max_sequences: int, draft_count: int) -> tuple[int, int]:
    """Return the sequences and tokens that a rank's cache holds. vLLM takes all groups' blocks from one pool."""
    # vLLM reserves one block.
    free_count = block_count - 1
    # A sequence's windows and states have a constant size. They get at most half of the cache.
    constant_count = sum(group.window_object_count + 1 + draft_count for group in groups if group.window_object_count)
    if constant_count:
        max_sequences = max(1, min(max_sequences, free_count // 2 // constant_count))
    blocks_per_token = sum(Fraction(1, group.tokens_per_object) for group in groups if not group.window_object_count)
    return max_sequences, int((free_count - max_sequences * constant_count) / blocks_per_token)


def describe_engine(
    config: VllmConfig,
    ranks: list[Rank],
    models: dict[str, LoRARequest | None],
    vocabulary: dict[str, int],
    is_exact: bool,
) -> Message:
    model, speculation = config.model_config, config.speculative_config
    worker, groups = ranks[0].worker, ranks[0].list_groups()
    cpu_features = sorted(name for name, value in torch.cpu.get_capabilities().items() if value is True)
    block_format = [
        VLLM_VERSION,
        model.hf_config.to_dict() | {"_name_or_path": "", "transformers_version": ""},
        hash_weights(model.model, "config.json", model.revision),
        [hash_adapter(adapter) for adapter in models.values() if adapter],
        speculation and speculation.method,
        model.quantization,
        model.dtype,
        config.cache_config.mamba_cache_dtype,
        config.cache_config.mamba_ssm_cache_dtype,
        config.parallel_config.tensor_parallel_size,
        groups,
        worker["object_sizes"],
        worker["page_format"],
        envs.VLLM_BATCH_INVARIANT,
        # Other devices have other kernels.
        current_platform.get_device_name() if is_exact else None,
        # vLLM's CPU kernels pack pages for the instruction set.
        cpu_features if config.device_config.device_type == "cpu" else None,
        list_rope_settings(model),
        *list_image_settings(model),
    ]
    draft_count = config.num_speculative_tokens
    block_count = min(rank.scheduler["block_count"] for rank in ranks)
    max_sequences, cache_tokens = compute_capacity(
        groups, block_count, config.scheduler_config.max_num_seqs, draft_count
    )
    return {
        "models": list(models),
        "fingerprint": f"vllm-{hash_json(vocabulary)}:{hash_json(block_format)}",
        "groups": [
            group._asdict() | {"object_size": size} for group, size in zip(groups, worker["object_sizes"], strict=True)
        ],
        "pins_memory": worker["pins_memory"],
        "is_exact": is_exact,
        "supports_raw": True,
        "features": FEATURES,
        "tokens_per_step": 1 + draft_count,
        "export_lag_tokens": 1 + draft_count + ranks[0].scheduler["lookahead_count"],
        "max_sequences": max_sequences * len(ranks),
        # Every request generates a token, even if it only computes objects.
        "max_context_tokens": model.max_model_len - 2,
        "cache_tokens": cache_tokens * len(ranks),
        "progress_timeout_ms": PROGRESS_TIMEOUT_MS,
    }
