"""Images, log probabilities and sampling options on a cluster with OpenAI's SDK, on a tiny Gemma 3 in float32."""

import base64
import os
import signal
from collections.abc import Iterator
from typing import Any

import openai
import pytest
from cluster import Cluster, create_openai_client, start_cluster
from families import COMMON_ARGUMENTS
from tiny_models import END_TOKEN
from tiny_vision_models import create_image, write_gemma3_vision

KEYS = {protection: f"key-of-the-protection-{protection}" for protection in ("full", "log")}
MIN_TOKENS = 50
CRASH_COUNT = 5
IMAGE_TOKENS = 64


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    write_gemma3_vision(directory / "model")
    (directory / "keys").write_text("".join(f"{key} {name} protection={name}\n" for name, key in KEYS.items()))
    arguments = COMMON_ARGUMENTS.format(directory / "model").split()
    with start_cluster(directory, ["--nodes=4", f"--api-keys={directory}/keys"], arguments) as started:
        yield started


def create_request(*images: bytes) -> dict[str, Any]:
    urls = ["data:image/png;base64," + base64.b64encode(image).decode() for image in images]
    content = [*({"type": "image_url", "image_url": {"url": url}} for url in urls), {"type": "text", "text": "a" * 40}]
    return {"model": "tiny", "messages": [{"role": "user", "content": content}], "temperature": 0}


def test_images_of_equal_size_share_no_blocks(cluster: Cluster) -> None:
    client = create_openai_client(cluster.url, KEYS["full"])
    first, second, isolated = (
        client.chat.completions.create(
            **create_request(*[create_image(seed, 56, 56)] * 3),
            max_tokens=1,
            logprobs=True,
            extra_body={"cache_salt": salt},
        )
        for seed, salt in [(1, "shared"), (2, "shared"), (2, "isolated")]
    )
    # The template has 18 tokens, and each image two marks. Four tokens of line feeds are the processor's own.
    assert second.usage and second.usage.prompt_tokens == 18 + 3 * (IMAGE_TOKENS + 2) + 4 + 40
    assert second.usage.prompt_tokens_details and not second.usage.prompt_tokens_details.cached_tokens
    assert first.choices[0].logprobs != second.choices[0].logprobs == isolated.choices[0].logprobs


def test_invalid_image_is_refused_by_name(cluster: Cluster) -> None:
    """The gateway checks only the header."""
    request = create_request(create_image(3, 56, 56), create_image(4, 56, 56)[:200])
    with pytest.raises(openai.BadRequestError, match="image 2 is invalid"):
        create_openai_client(cluster.url, KEYS["full"]).chat.completions.create(**request)


def stream_logprobs(cluster: Cluster, key: str, has_crash: bool) -> tuple[list[str], list[float], float]:
    """Return the tokens, their log probabilities, and the tokens that were prefilled after the crash."""
    stream = create_openai_client(cluster.url, key).chat.completions.create(
        **create_request(*(create_image(seed, 80, 60) for seed in range(10, 18))),
        stream=True,
        logprobs=True,
        presence_penalty=2,
        logit_bias={str(END_TOKEN): 100},
        # No other run's objects may help.
        extra_body={"min_tokens": MIN_TOKENS, "cache_salt": str(has_crash)},
    )
    tokens, values, prefilled_count = [], [], 0.0
    for entry in (
        entry for chunk in stream if chunk.choices[0].logprobs for entry in chunk.choices[0].logprobs.content
    ):
        tokens.append(entry.token)
        values.append(entry.logprob)
        if has_crash and len(tokens) == CRASH_COUNT:
            cluster.nodes.remove(owner := cluster.find_owner(stream.response.headers["Tandem-Session-Id"], key))
            prefilled_count = cluster.sum_metric("tandem_node_tokens_prefilled_total")
            generated_count = cluster.sum_metric("tandem_node_tokens_generated_total")
            os.kill(owner["pid"], signal.SIGKILL)
    if has_crash:
        assert cluster.sum_metric("tandem_node_tokens_generated_total") > generated_count
    return tokens, values, cluster.sum_metric("tandem_node_tokens_prefilled_total") - prefilled_count


def test_stream_survives_a_node_crash(cluster: Cluster) -> None:
    """The buddy restores the blocks with the protection full, and computes all images again with log."""
    expected_tokens, expected_values, _ = stream_logprobs(cluster, KEYS["full"], has_crash=False)
    assert expected_tokens[MIN_TOKENS:] == ["<|im_end|>"]
    for protection, key in KEYS.items():
        tokens, values, prefilled_count = stream_logprobs(cluster, key, has_crash=True)
        assert tokens == expected_tokens
        assert values == pytest.approx(expected_values, abs=1e-3)
        assert (prefilled_count > 8 * IMAGE_TOKENS) == (protection == "log")
