"""A keyed /v1/responses request that joined a turn gets a final 404 session_deleted after its gateway was frozen.

--control sends no further retry during the freeze.
"""

import argparse
import http.client
import json
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

from local_cluster import Cluster, Member, SetupError, create_parser, fetch_response, run_scenario

EVENT_METRIC = "tandem_gateway_events_total"


def send_request(port: int, timeout: float) -> tuple[int, Any]:
    body = {"model": "fake", "input": "Hello", "max_output_tokens": 2000, "store": False}
    try:
        return fetch_response(port, "POST", "/v1/responses", body, timeout, {"Idempotency-Key": "key-1"})
    except http.client.IncompleteRead as error:
        # After 20 s the gateway sends the status 200. A later error lacks its last brace, and aborts the connection.
        result = json.loads(error.partial + b"}")
        return (503 if result["error"]["code"] == "session_unavailable" else 200), result


def send_until_token(pool: ThreadPoolExecutor, gateway: Member, timeout: float) -> Future[tuple[int, Any]]:
    """Repeats the request until gateway has received a token for it, and returns the last attempt."""
    initial_count = gateway.read_metric(EVENT_METRIC)
    attempt = pool.submit(send_request, gateway.port, timeout)
    for _ in range(300):
        time.sleep(0.1)
        if gateway.read_metric(EVENT_METRIC) > initial_count:
            return attempt
        if attempt.done():
            attempt = pool.submit(send_request, gateway.port, timeout)
    raise SetupError(f"{gateway.name} has received no token within 30 s")


def wait_until_cancelled(cluster: Cluster) -> None:
    # A single sample could miss a turn that is changing its owner, so the wait first outlasts the abandon timeout.
    time.sleep(7)
    for _ in range(200):
        if not cluster.sum_node_metric("tandem_node_sessions_generating"):
            return
        time.sleep(0.1)
    raise SetupError("the turn still runs 27 s after its gateway was frozen")


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, ["--block-size", "1024", "--abandon-timeout", "5s"], gateway_count=2)
    with ThreadPoolExecutor() as pool:
        first_gateway, second_gateway = cluster.gateways
        wait([send_until_token(pool, first_gateway, timeout=1)])
        joined = send_until_token(pool, second_gateway, timeout=120)
        second_gateway.send_signal(signal.SIGSTOP)
        wait_until_cancelled(cluster)
        if not arguments.control:
            wait([send_until_token(pool, first_gateway, timeout=1)])
        second_gateway.send_signal(signal.SIGCONT)
        status, result = joined.result()
    print(f"the joined request has status {status}: {result.get('error') or result.get('status')}")
    return f"the joined request has status {status}, expected 503" if status != 503 else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
