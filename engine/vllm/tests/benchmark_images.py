"""Times the adapter on a history of screenshots, with a tiny Qwen3-VL. Usage: benchmark_images.py IMAGE_COUNT..."""

import io
import json
import random
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import conftest  # noqa: F401
from families import COMMON_ARGUMENTS
from mock_node import MockNode, MockSequence, start_engine
from PIL import Image, ImageDraw
from test_images import create_message
from tiny_vision_models import write_qwen3_vl

WIDTH, HEIGHT = 1280, 800
MAX_TOKENS = 120_000


def create_screenshot() -> bytes:
    image, file = Image.new("RGB", (WIDTH, HEIGHT), "white"), io.BytesIO()
    for top in range(0, HEIGHT, 16):
        ImageDraw.Draw(image).text((0, top), random.randbytes(100).hex(), "black")
    image.save(file, "PNG")
    return file.getvalue()


@contextmanager
def report_time(node: MockNode, name: str) -> Iterator[None]:
    node.read_digests.clear()
    start_time = time.monotonic()
    yield
    print(f"RESULT {name}: {time.monotonic() - start_time:.3f} s, {len(node.read_digests)} images read", flush=True)


def measure_history(node: MockNode, image_count: int) -> None:
    node.images.clear()
    messages = [create_message(node, create_screenshot(), "a" * 64) for _ in range(image_count + 1)]
    with report_time(node, f"{image_count} new images, render"):
        prompt = node.render_input({}, messages[:-1])["tokens"]
    with report_time(node, f"{image_count} known images and a new one, render"):
        node.render_input({}, messages)
    # The content of the restored objects does not affect the time.
    content = bytes(node.info["groups"][0]["object_size"])
    sequence = MockSequence(prompt, {}, objects={(0, index): content for index in range(len(prompt) // 32)})
    with report_time(node, f"{image_count} images in {len(prompt)} tokens, takeover"):
        node.generate_tokens(1, sequence)
    node.close_sequences(sequence)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        write_qwen3_vl(Path(directory))
        options = [
            f"--max-model-len={MAX_TOKENS}",
            "--hf-overrides=" + json.dumps({"text_config": {"max_position_embeddings": MAX_TOKENS}}),
            "--mm-processor-kwargs=" + json.dumps({"size": {"shortest_edge": 4096, "longest_edge": WIDTH * HEIGHT}}),
            "--mm-processor-cache-gb=0",
            '--limit-mm-per-prompt={"video": 0}',
        ]
        with start_engine(*COMMON_ARGUMENTS.format(directory).split(), *options) as node:
            for _ in range(3):
                for image_count in sys.argv[1:]:
                    measure_history(node, int(image_count))


if __name__ == "__main__":
    main()
