"""A local cluster whose nodes run tandem-vllm."""

import json
import re
import shlex
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import openai
from common import ENGINE_COMMAND, TANDEM

PROMISED_PAUSE_SECONDS = 3


def create_openai_client(url: str, key: str = "unused") -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{url}/v1", api_key=key, max_retries=0, timeout=60)


def wait_until(condition: Callable[[], object], timeout_seconds: float = 600) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def fetch_text(url: str, key: str = "unused") -> str:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"})
    with urllib.request.urlopen(request, timeout=60) as response:
        return str(response.read().decode())


def get_engine_pid(node: dict[str, Any]) -> int:
    return int(json.loads(fetch_text(node["admin_url"] + "/v1/engine")).get("engine_pid", 0))


class Cluster:
    def __init__(self, manifest: dict[str, Any]) -> None:
        self.url: str = manifest["gateways"][0]["url"]
        self.nodes: list[dict[str, Any]] = manifest["nodes"]

    def get_session(self, session_id: str, key: str = "unused") -> dict[str, Any]:
        return dict(json.loads(fetch_text(f"{self.url}/v1/sessions/{session_id}", key)))

    def sum_metric(self, name: str) -> float:
        texts = [fetch_text(node["admin_url"] + "/metrics") for node in self.nodes]
        return sum(float(value) for text in texts for value in re.findall(rf"^{name} (\S+)$", text, re.MULTILINE))

    def find_owner(self, session_id: str, key: str = "unused") -> dict[str, Any]:
        name = self.get_session(session_id, key)["owner"]
        return next(node for node in self.nodes if node["name"] == name)


@contextmanager
def start_cluster(directory: Path, flags: Sequence[str], engine_arguments: Sequence[str]) -> Iterator[Cluster]:
    engine_flag = "--engine-command=" + shlex.join([ENGINE_COMMAND, *engine_arguments])
    manifest_path = directory / "cluster.json"
    command = [str(TANDEM), "cluster", f"--dir={directory}", "--port=0", "--memory=4GiB", engine_flag, *flags]
    with subprocess.Popen(command) as launcher:
        try:
            wait_until(lambda: manifest_path.exists() or launcher.poll() is not None)
            yield Cluster(json.loads(manifest_path.read_text()))
        finally:
            launcher.terminate()
