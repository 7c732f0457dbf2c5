"""Whatever cannot resume is refused at start-up."""

from pathlib import Path
from typing import Any

import pytest
from common import MODEL_DIRECTORY
from transformers import Phi3Config, Qwen3NextConfig
from vllm.config import ModelConfig

from tandem_vllm.info import compute_capacity, list_rope_settings
from tandem_vllm.layout import Group
from tandem_vllm.main import check_vllm_version
from tandem_vllm.settings import create_config, parse_arguments


def check_refusal(expected: str, *arguments: str) -> None:
    with pytest.raises(SystemExit, match=expected):
        create_config(parse_arguments([f"--model={MODEL_DIRECTORY}", *arguments]), "unused")


def test_other_version_is_refused() -> None:
    check_vllm_version("0.36.0+cu130")
    with pytest.raises(SystemExit, match="pip install vllm==0.36.0"):
        check_vllm_version("0.36.1")


def test_hybrid_model_needs_the_prefix_cache(tmp_path: Path) -> None:
    Qwen3NextConfig(architectures=["Qwen3NextForCausalLM"]).save_pretrained(tmp_path)
    check_refusal("prefix cache", f"--model={tmp_path}", "--max-model-len=1024", "--no-enable-prefix-caching")


def test_constant_state_reduces_the_capacity() -> None:
    full, state = Group(400, 0), Group(400, 1)
    assert compute_capacity([full], 1001, 256, 0) == (256, 400_000)
    assert compute_capacity([state, state, full], 1001, 10, 0) == (10, 384_000)
    assert compute_capacity([state, state, full, full], 1001, 256, 3) == (50, 100_000)


def test_context_limit_is_in_the_fingerprint_only_if_it_changes_blocks(tmp_path: Path) -> None:
    rope: dict[str, Any] = {"rope_type": "longrope", "short_factor": [1.0] * 48, "long_factor": [2.0] * 48}
    Phi3Config(architectures=["Phi3ForCausalLM"], max_position_embeddings=8192, rope_parameters=rope).save_pretrained(
        tmp_path
    )
    for directory, expected in {tmp_path: True, MODEL_DIRECTORY: False}.items():
        short, long = (list_rope_settings(ModelConfig(str(directory), max_model_len=length)) for length in (4096, 8192))
        assert (short != long) == expected


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("--exact", "VLLM_BATCH_INVARIANT"),
        ("--pipeline-parallel-size=2", "pipeline"),
        ("--scheduler-cls=vllm.v1.core.sched.scheduler.Scheduler", "another scheduler"),
        ("--kv-offloading-size=1", "another KV connector"),
    ],
)
def test_option_is_refused(argument: str, expected: str) -> None:
    check_refusal(expected, argument)
