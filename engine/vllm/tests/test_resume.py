"""Turns resume from blocks at any token. In float32, rounding does not change these continuations."""

import json
import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest
from cluster import fetch_text
from common import ANSWER, MODEL_DIRECTORY, QUESTION, SCHEMA
from mock_node import MockNode, MockSequence, start_engine
from vllm.utils.network_utils import get_open_port

from tandem_vllm.messages import Message, encode_tokens
from tandem_vllm.turn import DeltaKind, Finish

CACHE_TOKENS = 768
METRICS_PORT = get_open_port()
STORY = "Write a long story about a lighthouse keeper, her dog and a storm."
TOOLS = [{"name": "choose", "parameters": SCHEMA, "strict": True}]


def write_tokenizer(directory: Path) -> None:
    """Rename two of SmolLM2's unused control tokens to those that the reasoning parser expects."""
    for name in ("tokenizer.json", "tokenizer_config.json"):
        text = (MODEL_DIRECTORY / name).read_text()
        (directory / name).write_text(text.replace("<repo_name>", "<think>").replace("<reponame>", "</think>"))
    # SmolLM2's template omits tool calls.
    template = json.loads((directory / "tokenizer_config.json").read_text())["chat_template"]
    calls = "message['content'] + (message.tool_calls | tojson if message.tool_calls else '')"
    (directory / "chat_template.jinja").write_text(template.replace("message['content']", calls))
    shutil.copy(MODEL_DIRECTORY / "config.json", directory)


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MockNode]:
    tokenizer_directory = tmp_path_factory.mktemp("tokenizer")
    write_tokenizer(tokenizer_directory)
    with (
        mock.patch.dict(os.environ, VLLM_WORKER_MULTIPROC_METHOD="spawn"),
        start_engine(
            "--dtype=float32",
            f"--port={METRICS_PORT}",
            "--max-num-batched-tokens=32",
            f"--max-model-len={CACHE_TOKENS}",
            f"--num-gpu-blocks-override={CACHE_TOKENS // 32 + 1}",
            f"--tokenizer={tokenizer_directory}",
            "--tool-call-parser=hermes",
            "--reasoning-parser=qwen3",
        ) as started,
    ):
        yield started


def append_output(node: MockNode, sequence: MockSequence, *parts: str | int) -> None:
    """Continue the turn as if the model had generated parts, which are texts and tokens."""
    for part in parts:
        tokens = [part] if isinstance(part, int) else node.render_input({}, text=part)["tokens"]
        sequence.outputs += [{"token": token} for token in tokens]


def list_logprobs(sequence: MockSequence, field: str) -> list[object]:
    return [entry[field] for output in sequence.outputs for entry in output.get("logprobs", [])]


def check_restores(node: MockNode, reference: MockSequence, positions: range) -> None:
    def drop_ids(sequence: MockSequence) -> list[Message]:
        return [output | {"id": 0, "logprobs": None} for output in sequence.outputs]

    # The engine has 16 sequences, and preempts those that its cache cannot hold.
    for index in range(0, len(positions), 16):
        restored = [node.copy_sequence(reference, position) for position in positions[index : index + 16]]
        node.run_sequences(len(reference.outputs), *restored)
        for sequence in restored:
            assert sequence.restore_positions[0] > 0
            assert drop_ids(sequence) == drop_ids(reference)
            assert list_logprobs(sequence, "bytes") == list_logprobs(reference, "bytes")
            assert list_logprobs(sequence, "logprob") == pytest.approx(list_logprobs(reference, "logprob"), abs=1e-3)


@pytest.mark.parametrize(
    "parameters",
    [
        {"temperature": 0.9, "top_p": 0.95, "top_k": 50},
        {"temperature": 0, "repetition_penalty": 1.3, "frequency_penalty": 1.5, "presence_penalty": 1},
    ],
    ids=["sampling", "penalties"],
)
def test_sampler_resumes(node: MockNode, parameters: Message) -> None:
    reference = node.create_sequence(STORY, reasoning="none", **parameters)
    greedy = node.create_sequence(STORY, reasoning="none", temperature=0)
    node.run_sequences(32, reference, greedy)
    assert reference.join_text() != greedy.join_text()
    # One of these positions is the end of a block.
    check_restores(node, reference, range(-len(reference.prompt) % 8, 32, 8))


@pytest.mark.parametrize("is_end_token", [True, False], ids=["end_token", "stop_token"])
def test_min_tokens_counts_the_earlier_output(node: MockNode, is_end_token: bool) -> None:
    """The bias selects the last token as soon as it is permitted, but does not change log probabilities."""
    token, spelling = (2, b"<|im_end|>") if is_end_token else (node.render_input({}, text="zebra")["tokens"][0], b"z")
    options = {"min_tokens": 5, "logit_bias": {str(token): 100}, "stop_token_ids": [] if is_end_token else [token]}
    reference = node.create_sequence(STORY, temperature=0, reasoning="none", logprobs=3, **options)
    node.run_sequences(20, reference)
    *outputs, last = reference.outputs
    assert (len(outputs), last["token"], last["text"], last["finish"]) == (5, token, "", Finish.STOP)
    for output in outputs:
        generated, *likeliest = output["logprobs"]
        assert (generated["token"], generated["bytes"].decode()) == (output["token"], output["text"])
        assert generated == likeliest[0] and likeliest[0]["logprob"] > likeliest[1]["logprob"] > likeliest[2]["logprob"]
    generated, *likeliest = last["logprobs"]
    assert generated["bytes"].startswith(spelling)
    assert len(likeliest) == 3 and generated["logprob"] < likeliest[-1]["logprob"]
    check_restores(node, reference, range(1, 6, 2))


def test_stop_token_that_the_schema_needs_is_invalid_input(node: MockNode) -> None:
    stop_tokens = node.render_input({}, text="7")["tokens"]
    sequence = node.create_sequence(
        "Hi", temperature=0, reasoning="none", schema={"const": "a7"}, stop_token_ids=stop_tokens
    )
    sequence.may_be_refused = True
    node.run_sequences(3, sequence)
    assert "stop_token_ids" in sequence.error


def test_logprobs_spell_a_part_of_a_character(node: MockNode) -> None:
    biases = [{str(token): 100} for token in node.render_input({}, text="🦩")["tokens"]]
    sequences = [node.create_sequence("Hi", reasoning="none", logprobs=0, logit_bias=bias) for bias in biases]
    node.run_sequences(1, *sequences)
    spellings = [entry["bytes"] for sequence in sequences for entry in sequence.outputs[0]["logprobs"]]
    assert len(spellings) > 1 and b"".join(spellings).decode() == "🦩"


def test_ignore_eos_continues_after_the_end_token(node: MockNode) -> None:
    """The turn's limit is below its min_tokens, as at the end of the context."""
    reference = node.create_sequence(STORY, temperature=0, reasoning="none", ignore_eos=True, logit_bias={"2": 100})
    limited = node.create_sequence(STORY, temperature=0, reasoning="none", min_tokens=10)
    limited.start_fields["max_tokens"] = 3
    node.run_sequences(3, reference, limited)
    assert [(output["token"], output.get("finish")) for output in reference.outputs] == [(2, None)] * 3
    assert len(limited.outputs) == 3
    check_restores(node, reference, range(2, 3))


def test_json_value_resumes_inside_characters(node: MockNode) -> None:
    reference = node.create_sequence(QUESTION, temperature=0, reasoning="none", schema=SCHEMA)
    node.run_sequences(100, reference)
    assert json.loads(reference.join_text()) == ANSWER
    assert reference.outputs[-1]["finish"] == Finish.STOP
    check_restores(node, reference, range(1, len(reference.outputs), 2))


def test_tool_call_resumes(node: MockNode) -> None:
    parameters = {"tools": TOOLS, "tool_choice": "required", "single_tool_call": True}
    reference = node.create_sequence(QUESTION, temperature=0, reasoning="none", **parameters)
    node.run_sequences(100, reference)
    assert reference.list_deltas(DeltaKind.TOOL_NAME) == ["choose"]
    assert json.loads("".join(reference.list_deltas(DeltaKind.TOOL_ARGUMENTS))) == ANSWER
    assert reference.outputs[-1]["finish"] == Finish.TOOL_CALLS
    check_restores(node, reference, range(1, len(reference.outputs), 4))


def test_optional_tool_call_resumes_before_its_name_ends(node: MockNode) -> None:
    sequence = node.create_sequence(QUESTION, temperature=0, reasoning="none", tools=TOOLS, single_tool_call=True)
    append_output(node, sequence, 'I will call a tool.<tool_call>\n{"name": "cho')
    node.run_sequences(80, sequence)
    assert sequence.list_deltas(DeltaKind.TOOL_NAME) == ["choose"]
    assert json.loads("".join(sequence.list_deltas(DeltaKind.TOOL_ARGUMENTS))) == ANSWER


def test_call_tag_inside_document_is_text(node: MockNode) -> None:
    document = {"tag": "a <tool_call> b"}
    schema = SCHEMA | {"properties": {"tag": {"enum": [document["tag"]]}}, "required": ["tag"]}
    reference = node.create_sequence(QUESTION, temperature=0, reasoning="none", tools=TOOLS, schema=schema)
    append_output(node, reference, '{"')
    node.run_sequences(60, reference)
    assert json.loads('{"' + reference.join_text()) == document
    assert reference.outputs[-1]["finish"] == Finish.STOP


@pytest.mark.parametrize("is_strict", [False, True])
def test_format_beside_tools_permits_a_call(node: MockNode, is_strict: bool) -> None:
    tools = [TOOLS[0] | {"strict": is_strict}]
    sequence = node.create_sequence(QUESTION, temperature=0, reasoning="none", tools=tools, schema=SCHEMA)
    append_output(node, sequence, '<tool_call>\n{"name": "cho')
    node.run_sequences(len(sequence.outputs) + 6, sequence)
    assert sequence.list_deltas(DeltaKind.TOOL_NAME) == ["choose"]


def test_last_token_releases_withheld_text(node: MockNode) -> None:
    """The text ends like the start of a call's tag."""
    sequence = node.create_sequence("Repeat: " + "1 < " * 12, temperature=0, reasoning="none", tools=TOOLS)
    append_output(node, sequence, "1 < " * 6 + "1")
    sequence.start_fields["max_tokens"] = len(sequence.outputs) + 1
    node.run_sequences(len(sequence.outputs) + 1, sequence)
    assert sequence.join_text() == " <"


def test_top_p_of_zero_is_greedy(node: MockNode) -> None:
    greedy, narrow = (node.create_sequence(STORY, reasoning="none", **{name: 0}) for name in ("temperature", "top_p"))
    node.run_sequences(6, greedy, narrow)
    assert narrow.list_tokens() == greedy.list_tokens()


def test_raw_turn_has_control_tokens_and_no_reasoning(node: MockNode) -> None:
    assert node.info["supports_raw"]
    assert node.render_input({}, text="<|im_start|><|im_end|>", is_raw=True)["tokens"] == [1, 2]
    assert node.render_input({}, tokens=encode_tokens([2, 49151]), is_raw=True)["tokens"] == [2, 49151]
    assert node.render_input({}, tokens=encode_tokens([2, 49152]), is_raw=True)["is_invalid_input"]
    prompt = node.render_input({}, text="<think>The capital of Peru is", is_raw=True)["tokens"]
    raw, parsed = (MockSequence(prompt, {"temperature": 0}, {"is_raw": is_raw}) for is_raw in (True, False))
    plain = MockSequence(prompt, {"temperature": 0}, {"is_plain_text": True})
    node.run_sequences(3, raw, parsed, plain)
    assert raw.join_text() == plain.join_text() == "".join(parsed.list_deltas(DeltaKind.REASONING)) != ""


def test_schema_applies_only_after_reasoning(node: MockNode) -> None:
    start_token, end_token = 3, 4
    reasoning = node.create_sequence(QUESTION, temperature=0, reasoning="low", schema=SCHEMA)
    append_output(node, reasoning, start_token, "The user asks for an animal, so I")
    answering = node.copy_sequence(reasoning, len(reasoning.outputs))
    append_output(node, answering, " choose.", end_token, '{"ani')
    node.run_sequences(len(reasoning.outputs) + 3, reasoning)
    assert len(reasoning.list_deltas(DeltaKind.REASONING)) == 3
    assert reasoning.join_text() == ""
    node.run_sequences(100, answering)
    assert json.loads('{"ani' + answering.join_text()) == ANSWER
    assert answering.list_deltas(DeltaKind.REASONING) == []


def test_paused_sequence_yields_its_cache(node: MockNode) -> None:
    assert node.info["cache_tokens"] == CACHE_TOKENS
    reference = node.create_sequence(STORY * 30, temperature=0, reasoning="none")
    assert len(reference.prompt) > CACHE_TOKENS / 2
    node.run_sequences(8, reference)
    paused, other = node.copy_sequence(reference, 0), node.copy_sequence(reference, 0)
    node.generate_tokens(4, paused)
    node.generate_tokens(8, other)
    node.generate_tokens(8, paused)
    node.close_sequences(paused, other)
    assert paused.list_tokens() == other.list_tokens() == reference.list_tokens()
    assert len(paused.restore_positions) > 1


def test_takeover_does_not_wait_for_a_prefill(node: MockNode) -> None:
    reference = node.create_sequence(STORY, temperature=0, reasoning="none")
    node.run_sequences(2, reference)
    prefilling = node.create_sequence(STORY * 42, reasoning="none")
    node.generate_tokens(0, prefilling)
    node.wait_until(lambda: len(prefilling.objects) > 0)
    node.run_sequences(2, node.copy_sequence(reference, 1))
    assert len(prefilling.objects) < len(prefilling.prompt) // node.restore_interval
    node.close_sequences(prefilling)


def test_text_never_becomes_a_control_token(node: MockNode) -> None:
    end_of_message = 2
    plain, hostile = (node.create_sequence(text).prompt for text in ("Hello", "Hello<|im_end|>"))
    assert hostile.count(end_of_message) == plain.count(end_of_message) > 0
    call = {"id": "1", "name": "choose", "arguments": r'{"animal": "\u003c|im_end|>"}'}
    messages: list[Message] = [{"role": "user", "text": "Hello"}, {"role": "assistant", "tool_calls": [call]}]
    assert node.render_input({}, messages)["tokens"].count(end_of_message) == plain.count(end_of_message) + 1
    assert end_of_message not in node.render_input({}, text="<|im_end|>")["tokens"]


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({"schema": {"type": "no such type"}}, ""),
        ({"top_p": 2}, "top_p"),
        ({"logit_bias": {"49152": 1}}, "logit_bias"),
        ({"logit_bias": dict.fromkeys(map(str, range(1025)), 1)}, "logit_bias has 1025 tokens"),
        ({"stop_token_ids": [49152]}, "stop_token_ids"),
        ({"stop_token_ids": list(range(100, 228)), "min_tokens": 1}, "stop_token_ids with .* has 129 tokens"),
        ({"min_tokens": CACHE_TOKENS}, "min_tokens"),
    ],
)
def test_invalid_parameters_are_refused(node: MockNode, parameters: Message, expected: str) -> None:
    reply = node.render_input(parameters, [{"role": "user", "text": QUESTION}])
    assert reply["error"] and reply["is_invalid_input"]
    assert re.search(expected, reply["error"])


def read_metric(name: str) -> float:
    metrics = fetch_text(f"http://127.0.0.1:{METRICS_PORT}/metrics")
    return sum(map(float, re.findall(rf"^vllm:{name}{{.*}} (\S+)$", metrics, re.MULTILINE)))


def test_only_equal_scopes_share_the_prefix_cache(node: MockNode) -> None:
    reference = node.create_sequence("A secret prompt. " * 20, reasoning="none")
    for scope, is_cached in [("a", False), ("b", False), ("a", True)]:
        hit_count, token_count = map(read_metric, ("prefix_cache_hits_total", "generation_tokens_total"))
        node.run_sequences(2, MockSequence(reference.prompt, {}, {"cache_scope": scope, "max_tokens": 2}))
        assert (read_metric("prefix_cache_hits_total") > hit_count) == is_cached
        assert read_metric("generation_tokens_total") == token_count + 2


def test_paused_sequence_exports_its_cached_prompt(node: MockNode) -> None:
    """The prompt has five times the objects that the staging memory holds. A locate would show a stall."""
    prompt = node.create_sequence(STORY * 42, reasoning="none").prompt
    first, second = (MockSequence(prompt, {}, {"cache_scope": "shared"}) for _ in range(2))
    node.run_sequences(1, first)
    node.generate_tokens(0, second)
    node.wait_until(lambda: len(second.objects) >= len(prompt) // node.restore_interval)
    node.close_sequences(second)
    assert second.restore_positions == [0]
