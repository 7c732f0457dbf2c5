"""A keyed /v1/responses request that joined a turn gets a final 404 session_deleted after its gateway was frozen.

--control sends no further retry during the freeze.
"""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, request_json, run_reproduction


def send_request(url: str, timeout: float = 60) -> tuple[int, Any]:
    body = {"model": "fake", "input": "Hello", "max_output_tokens": 2000, "store": False}
    return request_json(url, "POST", "/v1/responses", body, {"Idempotency-Key": "key-1"}, timeout=timeout)


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--gateways", "2", "--abandon-timeout", "12s") as cluster, ThreadPoolExecutor() as pool:
        with contextlib.suppress(TimeoutError):
            send_request(cluster.get_url(0), timeout=1)
        joined = pool.submit(send_request, cluster.get_url(1))
        time.sleep(1)
        gateway_pid = cluster.members["gateways"][1]["pid"]
        os.kill(gateway_pid, signal.SIGSTOP)
        time.sleep(16)
        if not is_control:
            with contextlib.suppress(TimeoutError):
                send_request(cluster.get_url(0), timeout=1)
        os.kill(gateway_pid, signal.SIGCONT)
        status, result = joined.result()
    print(f"the joined request has status {status}: {result.get('error') or result.get('status')}")
    return f"the joined request has status {status}, expected 503" if status != 503 else None


if __name__ == "__main__":
    run_reproduction(reproduce)
