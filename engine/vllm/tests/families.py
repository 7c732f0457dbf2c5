"""The kinds of models and parallelism that must resume. An engine takes long to start, so most combine several."""

import shlex
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import pytest
import tiny_models
import torch


class Family(NamedTuple):
    write_model: Callable[[Path], None]
    arguments: str
    model: str = "tiny"
    prompt_length: int = 420
    needs_amx: bool = False


FAMILIES = {
    "window_lora": Family(tiny_models.write_gemma3, "--dtype=bfloat16 --lora-modules adapter={}/adapter", "adapter"),
    "recurrent_mtp": Family(tiny_models.write_mtp, "--dtype=bfloat16 --spec-method=mtp --spec-tokens=2"),
    "mamba2_tensor_parallel": Family(tiny_models.write_mamba2, "--tensor-parallel-size=2"),
    "eagle": Family(tiny_models.write_eagle, "--spec-method=eagle --spec-model={}/drafter --spec-tokens=2"),
    "experts_data_parallel": Family(tiny_models.write_experts, "--data-parallel-size=2"),
    "only_windows": Family(tiny_models.write_mistral, "--no-async-scheduling"),
    "mla": Family(tiny_models.write_deepseek_v3, "--dtype=bfloat16 --tensor-parallel-size=2"),
    # The indexer selects 512 of the compressed entries, so it matters only beyond 2,048 tokens.
    "sparse_mla": Family(
        tiny_models.write_deepseek_v4,
        "--dtype=bfloat16 --load-format=random --kv-cache-dtype=fp8 --tokenizer-mode=hf --block-size=256",
        prompt_length=2236,
        needs_amx=True,
    ),
}
COMMON_ARGUMENTS = "--model={} --served-model-name=tiny --dtype=float32 --max-model-len=4096"


def prepare_family(name: str, directory: Path) -> list[str]:
    """Write the family's model to directory, and return the engine's arguments."""
    family = FAMILIES[name]
    if family.needs_amx and not torch.cpu.get_capabilities().get("amx_bf16"):
        pytest.skip(f"NOT TESTED: {name}, because vLLM's kernels for it need a CPU with AMX")
    family.write_model(directory)
    return [word.format(directory) for word in shlex.split(f"{COMMON_ARGUMENTS} {family.arguments}")]
