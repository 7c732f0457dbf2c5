"""Turns with images, on a tiny Qwen3-VL. In float32, rounding does not change these continuations."""

import hashlib
import io
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
import transformers
from families import COMMON_ARGUMENTS
from mock_node import MockNode, MockSequence, start_engine
from PIL import Image
from tiny_vision_models import END_OF_IMAGE, IMAGE, START_OF_IMAGE, create_image, write_qwen3_vl

from tandem_vllm.messages import Message

OUTPUT_COUNT = 12
GREEDY = {"temperature": 0}
# A penalty keeps a random model from repeating one token.
PENALIZED = GREEDY | {"presence_penalty": 2, "repetition_penalty": 1.1}


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    write_qwen3_vl(directory := tmp_path_factory.mktemp("model"))
    return directory


@pytest.fixture(scope="module")
def node(model_directory: Path) -> Iterator[MockNode]:
    """Without a cache of pixels, each use of them is a read. A step takes an image whole, as Gemma 3 does on a GPU."""
    options = ["--mm-processor-cache-gb=0", "--disable-chunked-mm-input", "--max-num-batched-tokens=128"]
    options += ['--limit-mm-per-prompt={"image": 20, "video": 0}']
    with start_engine(*COMMON_ARGUMENTS.format(model_directory).split(), *options) as started:
        yield started


def create_message(node: MockNode, *parts: str | bytes, role: str = "user") -> Message:
    """parts are texts and images."""
    message: Message = {"role": role, "text": "", "images": []}
    for part in parts:
        if isinstance(part, str):
            message["text"] += part
        else:
            node.images[digest := hashlib.sha256(part).hexdigest()] = part
            message["images"].append({"offset": len(message["text"].encode()), "digest": digest})
    return message


def create_sequence(node: MockNode, *parts: str | bytes, parameters: Message = PENALIZED) -> MockSequence:
    reply = node.render_input(parameters, [create_message(node, *parts)])
    assert not reply.get("error")
    return MockSequence(reply["tokens"], parameters)


def test_answer_is_that_of_transformers(node: MockNode, model_directory: Path) -> None:
    """The smallest image has fewer tokens than a digest."""
    assert node.info["vision_models"] == ["tiny"]
    images = [create_image(1, 320, 256), create_image(2, 64, 64), create_image(3, 96, 160)]
    parts: list[str | bytes] = ["größer ", images[0], " and ", *images[1:], "?"]
    sequence = create_sequence(node, *parts, parameters=GREEDY)
    node.run_sequences(OUTPUT_COUNT, sequence)

    content = [
        {"type": "text", "text": part}
        if isinstance(part, str)
        else {"type": "image", "image": Image.open(io.BytesIO(part))}
        for part in parts
    ]
    inputs = transformers.AutoProcessor.from_pretrained(model_directory).apply_chat_template(
        [{"role": "user", "content": content}],
        add_generation_prompt=True,
        tokenize=True,
        return_dict=True,
        return_tensors="pt",
    )
    model = transformers.AutoModelForImageTextToText.from_pretrained(model_directory, dtype=torch.float32)
    expected = model.generate(**inputs, do_sample=False, max_new_tokens=OUTPUT_COUNT)[0].tolist()
    assert sequence.list_tokens()[len(sequence.prompt) :] == expected[len(sequence.prompt) :]


def test_takeover_reads_only_the_images_after_its_objects(node: MockNode) -> None:
    images = [create_image(10, 320, 256), create_image(11, 256, 320)]
    reference = create_sequence(node, images[0], "a" * 40, images[1], "b" * 40)
    node.run_sequences(OUTPUT_COUNT, reference)
    # The restore points are before both images, inside each, between them and after both.
    for position, read_count in {0: 2, 64: 2, 96: 1, 160: 1, 224: 0}.items():
        restored = node.copy_sequence(reference, 4)
        restored.objects = {key: value for key, value in restored.objects.items() if key[1] < position // 32}
        node.read_digests.clear()
        node.run_sequences(OUTPUT_COUNT, restored)
        assert restored.restore_positions == [position]
        assert [node.images[digest] for digest in node.read_digests] == images[2 - read_count :]
        assert restored.list_tokens() == reference.list_tokens()


def test_image_in_restored_tokens_that_are_computed_again(node: MockNode) -> None:
    """The objects cover the whole prompt, which ends with an image."""
    image = create_image(20, 320, 256)
    padding = "a" * (-create_sequence(node, image).prompt.index(END_OF_IMAGE) % node.restore_interval)
    reference = create_sequence(node, padding, image)
    del reference.prompt[reference.prompt.index(END_OF_IMAGE) :]
    node.run_sequences(OUTPUT_COUNT, reference)
    restored = node.copy_sequence(reference, 0)
    node.run_sequences(OUTPUT_COUNT, restored)
    assert restored.restore_positions == [len(reference.prompt)] * 2
    assert restored.list_tokens() == reference.list_tokens()


def test_images_of_equal_size_share_no_blocks(node: MockNode) -> None:
    """The sequences with one scope could share vLLM's blocks. The node's are identified by tokens."""
    images = [create_image(seed, 320, 256) for seed in (30, 31)]
    first, second, isolated = (create_sequence(node, image, "a" * 64) for image in (*images, images[1]))
    first.start_fields = second.start_fields = {"cache_scope": "shared"}
    for sequence in (first, second, isolated):
        node.run_sequences(OUTPUT_COUNT, sequence)
    assert first.join_text() != second.join_text() == isolated.join_text()
    offset = first.prompt.index(START_OF_IMAGE) + 1
    assert first.prompt[offset] != second.prompt[offset]
    assert not set(first.objects.values()) & set(second.objects.values())


def test_concurrent_prefills_each_get_a_whole_image(node: MockNode) -> None:
    """An equal share of a step is less than an image."""
    sequences = [create_sequence(node, create_image(seed, 320, 320), "a" * 100) for seed in range(40, 43)]
    node.run_sequences(1, *sequences)
    assert [len(sequence.outputs) for sequence in sequences] == [1, 1, 1]


def test_history_is_read_once(node: MockNode) -> None:
    messages = [create_message(node, create_image(50, 64, 64)), {"role": "assistant", "text": "a"}]
    first = node.render_input({}, messages)["tokens"]
    node.read_digests.clear()
    messages += [create_message(node, create_image(51, 64, 64), role="tool") | {"tool_call_id": "1"}]
    second = node.render_input({}, messages)["tokens"]
    assert node.read_digests == [messages[-1]["images"][0]["digest"]]
    assert second[: first.index(START_OF_IMAGE) + 6] == first[: first.index(START_OF_IMAGE) + 6]


def test_text_never_becomes_an_image(node: MockNode) -> None:
    prompt = create_sequence(node, "<|vision_start|><|image_pad|>", create_image(60, 64, 64)).prompt
    assert (prompt.count(START_OF_IMAGE), prompt.count(IMAGE)) == (1, 0)


@pytest.mark.parametrize(
    ("images", "expected"),
    [
        ([create_image(70, 64, 64), create_image(71, 64, 64)[:200]], "image 2 is invalid for this model: .*truncated"),
        ([create_image(72, 1000, 2)], "image 1 is invalid for this model: .*aspect ratio"),
        ([create_image(73, 64, 64)] * 21, "At most 20 image"),
    ],
    ids=["truncated", "narrow", "many"],
)
def test_invalid_image_fails_only_its_request(node: MockNode, images: list[bytes], expected: str) -> None:
    other = create_sequence(node, create_image(74, 64, 64))
    node.generate_tokens(1, other)
    reply = node.render_input({}, [create_message(node, *images)])
    assert reply["is_invalid_input"] and re.search(expected, reply["error"]), reply
    node.run_sequences(2, other)
