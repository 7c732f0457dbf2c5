"""Two ranks share each block. SmolLM2's nine heads cannot be halved, so the model has random weights."""

from pathlib import Path

import psutil
import torch
from common import MODEL_DIRECTORY
from mock_node import start_engine
from transformers import AutoConfig, AutoModelForCausalLM

OUTPUT_COUNT = 12


def write_model(directory: Path) -> None:
    sizes = {"num_hidden_layers": 2, "hidden_size": 256, "num_attention_heads": 4, "num_key_value_heads": 2}
    config = AutoConfig.from_pretrained(MODEL_DIRECTORY, initializer_range=0.1, **sizes)
    torch.manual_seed(0)
    AutoModelForCausalLM.from_config(config).save_pretrained(directory)


def test_two_ranks_resume_from_blocks(tmp_path: Path) -> None:
    write_model(tmp_path)
    arguments = [f"--model={tmp_path}", f"--tokenizer={MODEL_DIRECTORY}", "--dtype=float32"]
    with start_engine(*arguments, "--tensor-parallel-size=2", "--no-enable-prefix-caching") as node:
        reference = node.create_sequence(" ".join(map(str, range(60))), temperature=0)
        node.run_sequences(OUTPUT_COUNT, reference)

        # Without either rank's half of each block, the continuation must differ.
        half_size = node.info["block_size"] // 2
        restored, without_first, without_second = (node.copy_sequence(reference, 2) for _ in range(3))
        without_first.blocks = [bytes(half_size) + block[half_size:] for block in restored.blocks]
        without_second.blocks = [block[:half_size] + bytes(half_size) for block in restored.blocks]
        node.run_sequences(OUTPUT_COUNT, restored, without_first, without_second)
        assert restored.list_tokens() == reference.list_tokens()
        assert without_first.list_tokens() != reference.list_tokens()
        assert without_second.list_tokens() != reference.list_tokens()

        # The node must learn of a rank's crash even while the engine is idle.
        workers = [child for child in psutil.Process(node.process.pid).children() if "Worker" in child.name()]
        assert len(workers) == 2
        workers[1].kill()
        assert node.process.wait(timeout=3) != 0
