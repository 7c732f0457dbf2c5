"""Whatever cannot resume is refused at start-up."""

from pathlib import Path
from typing import Any

import pytest
from common import MODEL_DIRECTORY
from mock_node import start_engine
from transformers import MistralConfig, Phi3Config, Qwen3NextConfig
from vllm.config import ModelConfig

from tandem_vllm.info import list_rope_settings
from tandem_vllm.main import check_vllm_version
from tandem_vllm.settings import create_config, parse_arguments


def check_refusal(expected: str, *arguments: str) -> None:
    with pytest.raises(SystemExit, match=expected):
        create_config(parse_arguments([f"--model={MODEL_DIRECTORY}", *arguments]), "unused")


def test_other_version_is_refused() -> None:
    check_vllm_version("0.36.0+cu130")
    with pytest.raises(SystemExit, match="pip install vllm==0.36.0"):
        check_vllm_version("0.36.1")


def test_hybrid_model_is_refused(tmp_path: Path) -> None:
    Qwen3NextConfig(architectures=["Qwen3NextForCausalLM"]).save_pretrained(tmp_path)
    check_refusal("hybrid", f"--model={tmp_path}", "--max-model-len=1024")


def test_context_limit_is_in_the_fingerprint_only_if_it_changes_blocks(tmp_path: Path) -> None:
    rope: dict[str, Any] = {"rope_type": "longrope", "short_factor": [1.0] * 48, "long_factor": [2.0] * 48}
    Phi3Config(architectures=["Phi3ForCausalLM"], max_position_embeddings=8192, rope_parameters=rope).save_pretrained(
        tmp_path
    )
    for directory, expected in {tmp_path: True, MODEL_DIRECTORY: False}.items():
        short, long = (list_rope_settings(ModelConfig(str(directory), max_model_len=length)) for length in (4096, 8192))
        assert (short != long) == expected


def test_sliding_window_is_refused(tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    sizes: dict[str, Any] = {"num_hidden_layers": 1, "hidden_size": 256, "intermediate_size": 256, "head_dim": 64}
    MistralConfig(architectures=["MistralForCausalLM"], sliding_window=128, **sizes).save_pretrained(tmp_path)
    arguments = [f"--model={tmp_path}", f"--tokenizer={MODEL_DIRECTORY}", "--load-format=dummy", "--max-model-len=1024"]
    with pytest.raises(AssertionError, match="exited"), start_engine(*arguments):
        pass
    assert "expected full attention" in capfd.readouterr().err


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("--exact", "VLLM_BATCH_INVARIANT"),
        ("--enable-lora", "LoRA"),
        ("--pipeline-parallel-size=2", "pipeline"),
        ('--speculative-config={"method": "ngram", "num_speculative_tokens": 2}', "speculative"),
        ("--block-size=256", "--block-size"),
    ],
)
def test_option_is_refused(argument: str, expected: str) -> None:
    check_refusal(expected, argument)
