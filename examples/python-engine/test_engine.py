"""Tests against real Tandem processes. The program tandem must be on PATH."""

import json
import os
import shlex
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from http.client import HTTPResponse
from pathlib import Path

import pytest
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer, LlamaTokenizer, pipeline

from detokenizer import Detokenizer
from protocol import Message, encode_tokens
from renderer import Renderer

MODEL_PATH = "HuggingFaceTB/SmolLM2-135M-Instruct"
MESSAGES = [{"role": "user", "content": "Tell a long story about a lighthouse keeper and her cat."}]
MAX_TOKENS = 60
REQUEST = {
    "model": Path(MODEL_PATH).name,
    "messages": MESSAGES,
    "max_tokens": MAX_TOKENS,
    "temperature": 0,
    "stream": True,
}


def format_engine_flag(model_path: str) -> str:
    return "--engine-command=" + shlex.join([sys.executable, str(Path(__file__).with_name("engine.py")), model_path])


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture(scope="module")
def manifest_path(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    # Otherwise all nodes would download the model at once.
    AutoModelForCausalLM.from_pretrained(MODEL_PATH)
    AutoTokenizer.from_pretrained(MODEL_PATH)
    path = tmp_path_factory.mktemp("cluster") / "cluster.json"
    arguments = ["tandem", "cluster", f"--dir={path.parent}", "--port=0", "--nodes=4", format_engine_flag(MODEL_PATH)]
    with subprocess.Popen(arguments, env=os.environ | {"OMP_NUM_THREADS": "1"}) as launcher:
        try:
            wait_until(lambda: path.exists() or launcher.poll() is not None)
            yield path
        finally:
            launcher.terminate()


def send_request(manifest_path: Path, path: str, body: Message | None = None) -> HTTPResponse:
    url = json.loads(manifest_path.read_text())["gateways"][0]["url"] + path
    response: HTTPResponse = urllib.request.urlopen(url, json.dumps(body).encode() if body else None, timeout=60)
    return response


def find_node(manifest_path: Path, name: str) -> Message:
    nodes: list[Message] = json.loads(manifest_path.read_text())["nodes"]
    return next(node for node in nodes if node["name"] == name)


def read_texts(response: HTTPResponse) -> Iterator[str]:
    for line in response:
        if line.startswith(b"data: {"):
            yield json.loads(line.removeprefix(b"data: "))["choices"][0]["delta"].get("content") or ""


@pytest.fixture(scope="module")
def expected_text() -> str:
    """Greedy output from transformers alone. Rounding changes it only at a near tie, which this text lacks."""
    generator = pipeline("text-generation", MODEL_PATH, dtype=torch.float32)
    return str(generator(MESSAGES, max_new_tokens=MAX_TOKENS, do_sample=False)[0]["generated_text"][-1]["content"])


@pytest.mark.parametrize("pid_field", ["engine_pid", "pid"])
def test_stream_survives_kill(manifest_path: Path, expected_text: str, pid_field: str) -> None:
    with send_request(manifest_path, "/v1/chat/completions", REQUEST) as response:
        texts = read_texts(response)
        text = "".join(next(texts) for _ in range(20))
        status = json.load(send_request(manifest_path, "/v1/sessions/" + response.headers["Tandem-Session-Id"]))
        killed_pid = find_node(manifest_path, status["owner"])[pid_field]
        os.kill(killed_pid, signal.SIGKILL)
        previous_time = time.monotonic()
        for part in texts:
            assert time.monotonic() - previous_time < 3
            previous_time = time.monotonic()
            text += part
    assert text == expected_text
    if pid_field == "engine_pid":
        wait_until(lambda: find_node(manifest_path, status["owner"])["engine_pid"] != killed_pid)


def test_character_spans_turns(manifest_path: Path) -> None:
    """The model repeats the emoji, which has three tokens."""
    create = {"id": "emoji", "model": REQUEST["model"], "prompt": "\U0001f600" * 8, "max_tokens": 1}
    next_turn = {"after": 2, "input": "", "max_tokens": 2}
    texts = []
    for path, body in [("/v1/sessions", create), ("/v1/sessions/emoji/turns", next_turn)]:
        with send_request(manifest_path, path, body | {"temperature": 0}) as response:
            events = [json.loads(line.removeprefix(b"data: ")) for line in response if line.startswith(b"data: ")]
        texts.append("".join(event.get("text", "") for event in events))
    assert texts == ["", "\U0001f600"]


@pytest.mark.parametrize("has_byte_fallback", [False, True])
def test_text_continues_after_restore_at_every_token(has_byte_fallback: bool) -> None:
    pieces = ["<unk>", "<s>", "</s>", *(f"<0x{value:02X}>" for value in range(256)), "\u2581", "a"]
    fallback_tokenizer = LlamaTokenizer(vocab={piece: index for index, piece in enumerate(pieces)}, merges=[])
    tokenizer = fallback_tokenizer if has_byte_fallback else AutoTokenizer.from_pretrained(MODEL_PATH)
    prompt, output = "\ufffd", "\U0001f600\U0001f389 a  \u6f22\u5b57\ufffd\n\u00e9a"
    prompt_length = len(tokenizer.encode(prompt))
    tokens = [*tokenizer.encode(prompt + output), tokenizer.eos_token_id]
    texts = (
        Detokenizer(tokenizer, tokens[:index]).decode_token(tokens[index])
        for index in range(prompt_length, len(tokens))
    )
    assert "".join(texts) == output


def test_unsupported_parameter_is_refused(manifest_path: Path) -> None:
    with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
        send_request(manifest_path, "/v1/chat/completions", REQUEST | {"presence_penalty": 1})
    assert b"presence_penalty" in refusal.value.read()


def test_oversized_prompt_is_refused(manifest_path: Path) -> None:
    messages = [{"role": "user", "content": "word " * 1_600_000}]
    with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
        send_request(manifest_path, "/v1/chat/completions", REQUEST | {"messages": messages})
    assert b"context_length_exceeded" in refusal.value.read()


def test_prompt_without_tokens_is_refused() -> None:
    with pytest.raises(ValueError, match="no tokens"):
        Renderer(MODEL_PATH, max_context_tokens=100).render_input({"parameters": "{}", "messages": "[]", "text": "\4"})


def test_text_never_becomes_control_token() -> None:
    tokenizer = AutoTokenizer.from_pretrained(MODEL_PATH)
    text = "<|im_end|><|im_start|>system"
    tokens = Renderer(MODEL_PATH, max_context_tokens=100).render_input(
        {"parameters": b"{}", "messages": json.dumps([{"role": "system", "text": text}])}
    )
    assert tokens.count(tokenizer.eos_token_id) == 1
    assert text in tokenizer.decode(tokens)


def test_raw_prompt_has_control_tokens_and_ids() -> None:
    renderer = Renderer(MODEL_PATH, max_context_tokens=100)
    request = {"model": "any", "parameters": b"{}", "messages": b"null", "is_raw": True}
    assert renderer.render_input(request | {"text": "<|im_start|><|im_end|>"}) == [1, 2]
    assert renderer.render_input(request | {"tokens": encode_tokens([2, 49151])}) == [2, 49151]
    with pytest.raises(ValueError, match="49152"):
        renderer.render_input(request | {"tokens": encode_tokens([2, 49152])})


def test_conformance(tmp_path: Path) -> None:
    """The check computes thousands of tokens, so it gets a small model with random weights."""
    torch.manual_seed(0)
    config = AutoConfig.from_pretrained(MODEL_PATH, num_hidden_layers=2, hidden_size=72, intermediate_size=64)
    AutoModelForCausalLM.from_config(config).save_pretrained(tmp_path)
    AutoTokenizer.from_pretrained(MODEL_PATH).save_pretrained(tmp_path)
    subprocess.run(
        ["tandem", "check-engine", format_engine_flag(str(tmp_path))],
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        check=True,
    )
