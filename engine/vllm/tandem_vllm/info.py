"""The engine's description for the hello message."""

import hashlib
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
from transformers.utils.hub import cached_file
from vllm import envs
from vllm.config import ModelConfig
from vllm.platforms import current_platform
from vllm.v1.engine.core import EngineCore

from . import VLLM_VERSION
from .connector import TandemConnector
from .node import Message

# It covers a kernel's compilation at its first use.
PROGRESS_TIMEOUT_MS = 30_000


def list_attention_backends(worker: Any) -> list[str]:
    layers = [module for module in worker.get_model().modules() if hasattr(module, "get_attn_backend")]
    return sorted({layer.get_attn_backend().get_name() for layer in layers})


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def hash_weights(model: ModelConfig) -> list[str]:
    """Hash the checkpoint, and not the loaded parameters, which some kernels replace with private copies."""
    config_path = cached_file(model.model, "config.json", revision=model.revision, local_files_only=True)
    directory = Path(str(config_path)).parent
    paths = sorted(directory.glob("*.safetensors"))
    if not paths:
        raise ValueError(f"{directory} has no *.safetensors; pass a directory with the weights as --model")
    with ThreadPoolExecutor() as threads:
        return list(threads.map(hash_file, paths))


def list_rope_settings(model: ModelConfig) -> list[int]:
    """Return the engine's settings that change how keys are rotated. LongRoPE selects its factors by max_model_len."""
    rope_parameters = getattr(model.hf_text_config, "rope_parameters", None)
    return [model.max_model_len] if "longrope" in str(rope_parameters) else []


def hash_json(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True, default=str).encode()).hexdigest()[:24]


def describe_engine(
    core: EngineCore, connector: TandemConnector, models: list[str], vocabulary: dict[str, int], is_exact: bool
) -> Message:
    config = core.vllm_config
    architecture = config.model_config.hf_config.to_dict() | {"_name_or_path": "", "transformers_version": ""}
    cpu_features = sorted(name for name, value in torch.cpu.get_capabilities().items() if value is True)
    block_format = [
        VLLM_VERSION,
        architecture,
        hash_weights(config.model_config),
        core.collective_rpc(list_attention_backends),
        config.model_config.quantization,
        config.model_config.dtype,
        config.cache_config.cache_dtype,
        config.cache_config.kv_cache_layout,
        connector.tokens_per_block,
        envs.VLLM_BATCH_INVARIANT,
        # Other devices have other kernels.
        current_platform.get_device_name() if is_exact else None,
        # vLLM's CPU kernels pack pages for the instruction set.
        cpu_features if config.device_config.device_type == "cpu" else None,
    ]
    block_format += list_rope_settings(config.model_config)
    assert config.cache_config.num_gpu_blocks is not None
    return {
        "models": models,
        "fingerprint": f"vllm-{hash_json(vocabulary)}:{hash_json(block_format)}",
        "block_size": connector.layout.block_size,
        "tokens_per_block": connector.tokens_per_block,
        "is_exact": is_exact,
        "supports_raw": True,
        "max_sequences": config.scheduler_config.max_num_seqs,
        # vLLM frees a request's blocks at max_model_len, and can be one token ahead of the node.
        "max_context_tokens": config.model_config.max_model_len - 2,
        # vLLM reserves one block.
        "cache_tokens": (config.cache_config.num_gpu_blocks - 1) * connector.tokens_per_block,
        "progress_timeout_ms": PROGRESS_TIMEOUT_MS,
    }
