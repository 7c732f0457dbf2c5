"""Each family of models resumes from its objects, and from nothing else."""

import random
import time
from collections.abc import Iterator
from typing import NamedTuple

import psutil
import pytest
from cluster import wait_until
from families import FAMILIES, prepare_family
from mock_node import MockNode, MockSequence, start_engine

COMPARED_COUNT = 12


class Subject(NamedTuple):
    name: str
    node: MockNode
    # It has crossed a restore point while it generated.
    reference: MockSequence

    def create_sequence(self, prompt: list[int], **start_fields: object) -> MockSequence:
        return MockSequence(prompt, self.reference.parameters, {"model": FAMILIES[self.name].model, **start_fields})


@pytest.fixture(scope="module", params=FAMILIES)
def subject(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Subject]:
    family = FAMILIES[request.param]
    with start_engine(*prepare_family(request.param, tmp_path_factory.mktemp("model"))) as node:
        length = family.prompt_length + -family.prompt_length % node.restore_interval - 6
        prompt = random.Random(0).choices(range(256), k=length)
        # A penalty keeps a random model from repeating one token. A random drafter needs the repetitions.
        parameters = {"temperature": 0, "presence_penalty": 0 if node.info["tokens_per_step"] > 1 else 2}
        reference = MockSequence(prompt, parameters, {"model": family.model, "cache_scope": "reference"})
        node.run_sequences(12 + COMPARED_COUNT, reference)
        assert len(reference.outputs) == 12 + COMPARED_COUNT
        yield Subject(request.param, node, reference)


def continue_copy(
    subject: Subject, zeroed_group_index: int | None = None, scope: str | None = None, output_count: int = 12
) -> MockSequence:
    copy = subject.node.copy_sequence(subject.reference, output_count)
    copy.start_fields["cache_scope"] = scope or f"{time.monotonic_ns()}"
    for key, content in copy.objects.items():
        if key[0] == zeroed_group_index:
            copy.objects[key] = bytes(len(content))
    subject.node.run_sequences(12 + COMPARED_COUNT, copy)
    return copy


def test_restore_continues_as_vllm_would(subject: Subject) -> None:
    """A continuation from vLLM's own prefix cache rounds as a restore does."""
    restored, cached = continue_copy(subject), continue_copy(subject, scope="reference")
    assert restored.restore_positions[0] == len(subject.reference.prompt) + 6
    assert restored.list_tokens() == cached.list_tokens()
    if "bfloat16" not in FAMILIES[subject.name].arguments:
        assert restored.list_tokens() == subject.reference.list_tokens()
    elif subject.node.info["tokens_per_step"] == 1:
        # One token after the restore point, nothing is computed with another kernel than in the reference.
        assert continue_copy(subject, output_count=7).list_tokens() == subject.reference.list_tokens()
    if subject.name == "mla":
        # Both ranks have the same 576 values of each of the four layers for a token, which are stored once.
        assert subject.node.info["groups"][0]["object_size"] == 4 * 576 * 2 * subject.node.restore_interval
    for group_index, group in enumerate(subject.node.groups):
        # DeepSeek-V4's compressor needs no state at the end of a block.
        if group.tokens_per_object > 8:
            assert continue_copy(subject, group_index).list_tokens() != restored.list_tokens(), group_index


def test_cached_prompt_is_exported(subject: Subject) -> None:
    """vLLM has the prompt from the reference, and the node allows no token until it has the objects."""
    node, prompt = subject.node, subject.reference.list_tokens()
    position = len(subject.reference.prompt) + 6
    sequence = subject.create_sequence(prompt, cache_scope="reference", snapshot_spacing=100 * node.restore_interval)
    sequence.start_fields["snapshot_positions"] = [position]
    node.generate_tokens(0, sequence)
    node.wait_until(lambda: node.find_restore_position(sequence) >= position)
    node.close_sequences(sequence)
    # Only that snapshot was due, and it needed no repair.
    for group_index, group in enumerate(node.groups):
        if group.window_object_count:
            assert sum(key[0] == group_index for key in sequence.objects) == group.window_object_count
    assert sequence.restore_positions[0] == 0
    assert set(sequence.restore_positions[1:]) <= {position}


def test_exports_continue_after_the_staging_memory_was_full(subject: Subject) -> None:
    """The node copies nothing until the last sequence has its first token, so vLLM drops some states."""
    if subject.name not in ("window_lora", "recurrent_mtp"):
        pytest.skip("other families cover this")
    node, generator = subject.node, random.Random(1)
    position = len(subject.reference.prompt) + 6
    sequences = [subject.create_sequence(generator.choices(range(256), k=position + 9)) for _ in range(9)]
    node.withheld_replies = []
    node.generate_tokens(1, *sequences)
    assert min(map(node.find_restore_position, sequences)) < position
    node.release_replies()
    node.wait_until(lambda: all(node.find_restore_position(sequence) == position for sequence in sequences))
    node.close_sequences(*sequences)


def test_engine_exits_with_any_of_its_processes(subject: Subject) -> None:
    """The node must learn of a crash even while the engine is idle, and no process may keep the GPU."""
    descendants = psutil.Process(subject.node.process.pid).children(recursive=True)
    max(descendants, key=lambda process: (len(process.parents()), process.memory_info().rss)).kill()
    assert subject.node.process.wait(timeout=1) != 0
    wait_until(lambda: not any(is_alive(process) for process in descendants), timeout_seconds=10)


def is_alive(process: psutil.Process) -> bool:
    try:
        return bool(process.status() != psutil.STATUS_ZOMBIE)
    except psutil.NoSuchProcess:
        return False
