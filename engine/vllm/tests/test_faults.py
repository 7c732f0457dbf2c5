"""Streams of the official SDKs through faults of a cluster."""

import json
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import Any

import anthropic
import openai
import pytest
from cluster import PROMISED_PAUSE_SECONDS, Cluster, create_openai_client, get_engine_pid, start_cluster, wait_until
from common import MODEL_DIRECTORY, QUESTION, SCHEMA
from openai.types import CompletionUsage

ANSWER = {"animal": "the émeu, the okapi, the ibis and " * 4}
LONG_SCHEMA = SCHEMA | {"properties": {"animal": {"enum": [ANSWER["animal"]]}}}
REQUEST: dict[str, Any] = {
    "model": "smollm2",
    "messages": [{"role": "user", "content": QUESTION}],
    "max_tokens": 200,
    "extra_body": {"temperature": 0},
}
CLUSTER_SIZE = 5
BLOCK_TOKENS = 32
# Many templates require alternating roles, refuse any system message but the first, and pair results by position.
ROLE_CHECK = (
    "{% if messages | selectattr('role', 'eq', 'tool') | map(attribute='content') | join not in ['', 'ab'] %}"
    "{{ raise_exception('results are out of order') }}{% endif %}"
    "{% for m in messages[1:] if m.role != 'tool' %}"
    "{% if m.role == 'system' %}{{ raise_exception('late system message') }}{% endif %}{% endfor %}"
    "{% for a in messages[:-1] %}{% if a.role != 'tool' and a.role == messages[loop.index].role %}"
    "{{ raise_exception('roles must alternate') }}{% endif %}{% endfor %}"
)

# It returns the ID of the session, and the parts of the answer.
type StreamStarter = Callable[[str], tuple[str, Iterator[str | None]]]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    # The cache holds one turn of the longest context.
    arguments = ["--tool-call-parser=hermes", "--max-model-len=2048", "--num-gpu-blocks-override=65"]
    template = json.loads((MODEL_DIRECTORY / "tokenizer_config.json").read_text())["chat_template"]
    arguments.append(f"--chat-template={ROLE_CHECK}{template}")
    with start_cluster(
        tmp_path_factory.mktemp("cluster"), [f"--nodes={CLUSTER_SIZE}", "--queue-timeout=0"], arguments
    ) as started:
        yield started


def stream_json_answer(url: str) -> tuple[str, Iterator[str | None]]:
    answer_format: Any = {"type": "json_schema", "json_schema": {"name": "answer", "schema": LONG_SCHEMA}}
    stream = create_openai_client(url).chat.completions.create(stream=True, response_format=answer_format, **REQUEST)
    return stream.response.headers["Tandem-Session-Id"], (chunk.choices[0].delta.content for chunk in stream)


def stream_tool_arguments(url: str) -> tuple[str, Iterator[str | None]]:
    client = anthropic.Anthropic(base_url=url, api_key="unused", max_retries=0, timeout=60)
    tools: Any = [{"name": "choose", "input_schema": LONG_SCHEMA, "strict": True}]
    choice: Any = {"type": "any", "disable_parallel_tool_use": True}
    stream = client.messages.create(stream=True, tools=tools, tool_choice=choice, **REQUEST)
    parts = (getattr(getattr(event, "delta", None), "partial_json", None) for event in stream)
    return stream.response.headers["Tandem-Session-Id"], parts


def check_stream_survives(
    cluster: Cluster, start_stream: StreamStarter, inject_fault: Callable[[dict[str, Any]], None]
) -> dict[str, Any]:
    """Return the node that had the fault, which is no longer in cluster.nodes."""
    session_id, all_parts = start_stream(cluster.url)
    parts = filter(None, all_parts)
    text = next(parts) + next(parts)
    owner = cluster.find_owner(session_id)
    cluster.nodes.remove(owner)
    generated_count = cluster.sum_metric("tandem_node_tokens_generated_total")
    inject_fault(owner)
    previous_time, gaps = time.monotonic(), []
    for part in parts:
        gaps.append(time.monotonic() - previous_time)
        previous_time = time.monotonic()
        text += part
    print(f"The longest of {len(gaps)} gaps was {max(gaps):.2f} s.")
    assert json.loads(text) == ANSWER
    assert max(gaps) < PROMISED_PAUSE_SECONDS
    assert cluster.sum_metric("tandem_node_tokens_generated_total") > generated_count
    return owner


def test_conversations_reach_a_strict_template(cluster: Cluster) -> None:
    client = create_openai_client(cluster.url)

    def measure_usage(*messages: Any) -> CompletionUsage:
        usage = client.chat.completions.create(model="smollm2", messages=messages, max_tokens=4, temperature=0).usage
        assert usage
        return usage

    question, answer = {"role": "user", "content": "Name a river."}, {"role": "assistant", "content": "The Nile."}
    calls = [{"id": name, "type": "function", "function": {"name": "get", "arguments": "{}"}} for name in "ab"]
    results = [{"role": "tool", "tool_call_id": name, "content": name} for name in "ba"]
    measure_usage(question, {"role": "assistant", "tool_calls": calls}, *results)

    parts = [{"type": "text", "text": "12"}, {"type": "text", "text": "34"}]
    joined, separate = (measure_usage({"role": "user", "content": content}) for content in ("12\n34", parts))
    assert joined.prompt_tokens == separate.prompt_tokens

    for role in ("developer", "system"):
        start: list[Any] = [{"role": role, "content": "Be brief."}, {"role": "user", "content": f"{role} " * 100}]
        earlier = measure_usage(*start)
        later = measure_usage(*start, answer, question, {"role": role, "content": "Be long."}, question)
        assert later.prompt_tokens_details
        assert (later.prompt_tokens_details.cached_tokens or 0) >= earlier.prompt_tokens - BLOCK_TOKENS

    # A compaction asks for its summary in a further message of the user.
    start = [question, answer, {"role": "developer", "content": "Be brief."}, question]
    compaction = client.responses.compact(model="smollm2", input=start, extra_body={"temperature": 0})
    start = [*(item.to_dict(warnings=False) for item in compaction.output), question]
    client.responses.create(model="smollm2", input=start, max_output_tokens=1)


def test_cache_is_reserved_for_takeovers(cluster: Cluster) -> None:
    """A turn that may fill a cache needs that of its buddy too, although the nodes have free slots."""
    request: dict[str, Any] = REQUEST | {"max_tokens": 1900}
    answer_format: Any = {"type": "json_schema", "json_schema": {"name": "answer", "schema": LONG_SCHEMA}}
    client = create_openai_client(cluster.url)
    with ExitStack() as streams, pytest.raises(openai.InternalServerError, match="no capacity"):
        for _ in range(CLUSTER_SIZE):
            streams.enter_context(client.chat.completions.create(stream=True, response_format=answer_format, **request))
    wait_until(lambda: cluster.sum_metric("tandem_node_sessions_generating") == 0)


def test_engine_crash(cluster: Cluster) -> None:
    node = check_stream_survives(
        cluster, stream_json_answer, lambda owner: os.kill(get_engine_pid(owner), signal.SIGKILL)
    )
    wait_until(lambda: get_engine_pid(node))
    cluster.nodes.append(node)


def test_drain(cluster: Cluster) -> None:
    check_stream_survives(cluster, stream_tool_arguments, lambda owner: os.kill(owner["pid"], signal.SIGTERM))


def test_node_crash(cluster: Cluster) -> None:
    check_stream_survives(cluster, stream_tool_arguments, lambda owner: os.kill(owner["pid"], signal.SIGKILL))


def test_freeze(cluster: Cluster, request: pytest.FixtureRequest) -> None:
    def freeze_node(owner: dict[str, Any]) -> None:
        os.kill(owner["pid"], signal.SIGSTOP)
        request.addfinalizer(lambda: os.kill(owner["pid"], signal.SIGKILL))

    check_stream_survives(cluster, stream_json_answer, freeze_node)
