"""Compares a cluster with plain "vllm serve" on equal settings: python benchmark_serving.py failover|throughput."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice, pairwise
from pathlib import Path
from typing import Any

import psutil
from cluster import Cluster, get_engine_pid, start_cluster, wait_until
from common import ENGINE_COMMAND

from tandem_vllm.main import DEFAULT_ENVIRONMENT

REPEAT_COUNT = 3
# The longest context, less the output.
LONG_PROMPT_TOKENS = 8150
OUTPUT_TOKENS = 96
# It holds 8 streams and their takeover.
ENGINE_ARGUMENTS = ["--max-num-seqs=20"]

type Event = tuple[float, dict[str, Any]]


@contextmanager
def start_vllm_serve() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    command = [ENGINE_COMMAND, *ENGINE_ARGUMENTS, "--host=127.0.0.1", f"--port={port}"]
    environment = os.environ | DEFAULT_ENVIRONMENT | {"ENGINE_PROGRAM": "vllm serve"}
    with subprocess.Popen(command, env=environment, stdout=sys.stderr) as server:
        try:
            process = psutil.Process(server.pid)
            wait_until(lambda: any(c.status == psutil.CONN_LISTEN for c in process.net_connections()))
            yield f"http://127.0.0.1:{port}"
        finally:
            server.terminate()


def create_prompt(token_count: int) -> str:
    """Return a new list of digits, which the model continues. Each character is one token."""
    return "".join(random.choice("0123456789") + "," for _ in range(token_count // 2))


def post_json(url: str, **body: object) -> Any:
    headers = {"Content-Type": "application/json"}
    return urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=600)


def read_events(response: Any) -> Iterator[Event]:
    for line in response:
        if line.startswith(b"data: {"):
            event = json.loads(line.removeprefix(b"data: "))
            assert "error" not in event, event
            yield time.monotonic(), event


def post_completion(url: str, prompt: str, max_tokens: int, **options: object) -> Any:
    body = {"model": "smollm2", "prompt": prompt, "max_tokens": max_tokens, "stream": True}
    return post_json(f"{url}/v1/completions", **body, **options)


def measure_resend(url: str) -> float:
    start = time.monotonic()
    events = list(read_events(post_completion(url, create_prompt(LONG_PROMPT_TOKENS), 1, temperature=0)))
    return events[0][0] - start


def measure_crash(cluster: Cluster, is_engine_crash: bool) -> tuple[float, float]:
    """Return the longest gap, and the tokens in the blocks that the other nodes computed again."""
    response = post_completion(cluster.url, create_prompt(LONG_PROMPT_TOKENS), 30, temperature=0)
    events = read_events(response)
    times = [arrival for arrival, _ in islice(events, 10)]
    owner = cluster.find_owner(response.headers["Tandem-Session-Id"])
    cluster.nodes.remove(owner)
    prefilled_count = cluster.sum_metric("tandem_node_tokens_prefilled_total")
    os.kill(get_engine_pid(owner) if is_engine_crash else owner["pid"], signal.SIGKILL)
    times += [arrival for arrival, _ in events]
    prefilled_count = cluster.sum_metric("tandem_node_tokens_prefilled_total") - prefilled_count
    if is_engine_crash:
        wait_until(lambda: get_engine_pid(owner))
        cluster.nodes.append(owner)
    return max(later - earlier for earlier, later in pairwise(times[9:])), prefilled_count


def compare_failover(directory: Path, plain_url: str) -> None:
    list(read_events(post_completion(plain_url, create_prompt(600), 2)))
    with start_cluster(directory, [f"--nodes={REPEAT_COUNT + 2}"], ENGINE_ARGUMENTS) as cluster:
        for _ in range(REPEAT_COUNT):
            resend = measure_resend(plain_url)
            for fault in ("engine", "node"):
                gap, count = measure_crash(cluster, fault == "engine")
                print(f"{fault} crash: {gap:.2f} s, {count:.0f} tokens; resend: {resend:.1f} s, {resend / gap:.0f}x")


def sum_cpu_seconds(root: psutil.Process) -> float:
    return float(sum(sum(process.cpu_times()[:2]) for process in [root, *root.children(recursive=True)]))


def measure_throughput(requests: list[tuple[str, dict[str, Any]]], root: psutil.Process) -> tuple[float, float]:
    """Return the tokens in a second, and in a CPU second of root and its descendants."""

    def count_tokens(url: str, body: dict[str, Any]) -> int:
        # Each event of either API is a token, except for the session API's last one.
        return sum("output_tokens" not in event for _, event in read_events(post_json(url, **body)))

    start, cpu_start = time.monotonic(), sum_cpu_seconds(root)
    with ThreadPoolExecutor(len(requests)) as threads:
        token_count = sum(threads.map(lambda request: count_tokens(*request), requests))
    return token_count / (time.monotonic() - start), token_count / (sum_cpu_seconds(root) - cpu_start)


def prepare_turns(cluster: Cluster, count: int) -> list[tuple[str, dict[str, Any]]]:
    """Return the next turns of count sessions of the first node, so that one engine runs them all."""
    turns: list[tuple[str, dict[str, Any]]] = []
    while len(turns) < count:
        response = post_json(f"{cluster.url}/v1/sessions", model="smollm2", prompt="0,", max_tokens=1)
        after, session_id = len(list(read_events(response))), response.headers["Tandem-Session-Id"]
        if cluster.find_owner(session_id) == cluster.nodes[0]:
            body = {"after": after, "input": create_prompt(128), "max_tokens": OUTPUT_TOKENS}
            turns.append((f"{cluster.url}/v1/sessions/{session_id}/turns", body))
    return turns


def compare_throughput(directory: Path, plain_url: str) -> None:
    plain_body = {"model": "smollm2", "max_tokens": OUTPUT_TOKENS, "stream": True, "seed": 1}
    (server,) = psutil.Process().children()
    with start_cluster(directory, ["--nodes=2"], ENGINE_ARGUMENTS) as cluster:
        # The launcher's descendants are both nodes with their engines, the gateway and the coordinator.
        roots = [server, psutil.Process(psutil.Process(cluster.nodes[0]["pid"]).ppid())]
        # The first round is a warm-up.
        for stream_count in [2] + [1, 8] * REPEAT_COUNT:
            prompts = [create_prompt(132) for _ in range(stream_count)]
            plain_requests = [(f"{plain_url}/v1/completions", plain_body | {"prompt": prompt}) for prompt in prompts]
            requests = [plain_requests, prepare_turns(cluster, stream_count)]
            # Both run at once, so that they see the same background load.
            with ThreadPoolExecutor() as threads:
                plain, tandem = threads.map(measure_throughput, requests, roots)
            for unit, plain_rate, rate in zip(("second", "CPU second"), plain, tandem, strict=True):
                print(f"{stream_count} streams: {rate:.1f} tokens a {unit}, {rate / plain_rate:.0%} of vllm serve")


if __name__ == "__main__":
    compare = {"failover": compare_failover, "throughput": compare_throughput}[sys.argv[1]]
    with tempfile.TemporaryDirectory() as cluster_directory, start_vllm_serve() as vllm_url:
        compare(Path(cluster_directory), vllm_url)
