"""Paths and inputs that the tests and benchmarks share. tools/vllm/install creates the files."""

from pathlib import Path

REPOSITORY = Path(__file__).parents[3]
TANDEM = REPOSITORY / "bin/tandem"
MODEL_DIRECTORY = REPOSITORY / "bin/vllm/models/smollm2"
ENGINE_COMMAND = str(REPOSITORY / "tools/vllm/run-smollm2")

# SmolLM2 divides each of these characters among several tokens.
ANSWER = {"animal": "🦩 火烈鸟 and 🦭 海豹"}
SCHEMA = {
    "type": "object",
    "properties": {"animal": {"enum": [ANSWER["animal"]]}},
    "required": ["animal"],
    "additionalProperties": False,
}
QUESTION = "Choose an animal, and answer in JSON."
