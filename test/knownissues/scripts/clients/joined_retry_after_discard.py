"""A keyed /v1/responses request that joined a turn gets a final 404 session_deleted after its gateway was frozen.

--control sends no further retry during the freeze.
"""

import http.client
import json
import os
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

from harness import Cluster, SetupError, open_request, request_json, run_reproduction

EVENT_METRIC = "tandem_gateway_events_total"


def send_request(url: str, timeout: float) -> tuple[int, Any]:
    body = {"model": "fake", "input": "Hello", "max_output_tokens": 2000, "store": False}
    try:
        return request_json(url, "POST", "/v1/responses", body, {"Idempotency-Key": "key-1"}, timeout=timeout)
    except http.client.IncompleteRead as error:
        # After 20 s the gateway sends the status 200. A later error lacks its last brace, and aborts the connection.
        result = json.loads(error.partial + b"}")
        return (503 if result["error"]["code"] == "session_unavailable" else 200), result


def read_metric(member: dict[str, Any], name: str) -> float:
    with open_request(member["admin_url"], "GET", "/metrics") as response:
        return next(float(line.split()[-1]) for line in response.read().decode().splitlines() if line.startswith(name))


def send_until_token(pool: ThreadPoolExecutor, gateway: dict[str, Any], timeout: float) -> Future[tuple[int, Any]]:
    """Repeats the request until gateway has received a token for it, and returns the last attempt."""
    initial_count = read_metric(gateway, EVENT_METRIC)
    attempt = pool.submit(send_request, gateway["url"], timeout)
    for _ in range(300):
        time.sleep(0.1)
        if read_metric(gateway, EVENT_METRIC) > initial_count:
            return attempt
        if attempt.done():
            attempt = pool.submit(send_request, gateway["url"], timeout)
    raise SetupError(f"{gateway['name']} has received no token within 30 s")


def wait_until_cancelled(cluster: Cluster) -> None:
    # A single sample could miss a turn that is changing its owner, so the wait first outlasts the abandon timeout.
    time.sleep(7)
    for _ in range(200):
        if not any(read_metric(node, "tandem_node_sessions_generating") for node in cluster.members["nodes"]):
            return
        time.sleep(0.1)
    raise SetupError("the turn still runs 27 s after its gateway was frozen")


def reproduce(binary: str, is_control: bool) -> str | None:
    with ThreadPoolExecutor() as pool, Cluster(binary, "--block-size", "1024", "--gateways", "2", "--abandon-timeout", "5s") as cluster:
        first_gateway, second_gateway = cluster.members["gateways"]
        wait([send_until_token(pool, first_gateway, timeout=1)])
        joined = send_until_token(pool, second_gateway, timeout=120)
        os.kill(second_gateway["pid"], signal.SIGSTOP)
        wait_until_cancelled(cluster)
        if not is_control:
            wait([send_until_token(pool, first_gateway, timeout=1)])
        os.kill(second_gateway["pid"], signal.SIGCONT)
        status, result = joined.result()
    print(f"the joined request has status {status}: {result.get('error') or result.get('status')}")
    return f"the joined request has status {status}, expected 503" if status != 503 else None


if __name__ == "__main__":
    run_reproduction(reproduce)
