"""A create whose gateway is frozen for longer than --abandon-timeout gets a final 404 session_deleted.

--control freezes the gateway for less than that timeout.
"""

import collections
import os
import random
import signal
import threading
import time

from harness import Cluster, SetupError, request_json, run_reproduction


def send_requests(url: str, is_stored: bool, stop_event: threading.Event, statuses: list[int]) -> None:
    while not stop_event.is_set():
        body = {"model": "fake", "input": f"Hello {random.getrandbits(40)}", "max_output_tokens": 2, "store": is_stored}
        statuses.append(request_json(url, "POST", "/v1/responses", body)[0])


def reproduce(binary: str, is_control: bool) -> str | None:
    statuses: list[int] = []
    stop_event = threading.Event()
    with Cluster(binary, "--block-size", "1024", "--abandon-timeout", "2s", "--token-rate", "400") as cluster:
        threads = [threading.Thread(target=send_requests, args=(cluster.get_url(), is_stored, stop_event, statuses))
                   for is_stored in [True] * 32 + [False] * 16]
        for thread in threads:
            thread.start()
        gateway_pid = cluster.members["gateways"][0]["pid"]
        time.sleep(1)
        for _ in range(6):
            os.kill(gateway_pid, signal.SIGSTOP)
            time.sleep(1 if is_control else 3.5)
            os.kill(gateway_pid, signal.SIGCONT)
            time.sleep(1)
            if 404 in statuses:
                break
        stop_event.set()
        for thread in threads:
            thread.join()
    print(f"status counts: {dict(collections.Counter(statuses))}")
    if 200 not in statuses:
        raise SetupError("no create has status 200")
    return f"{statuses.count(404)} creates have status 404, expected 200 or 503" if 404 in statuses else None


if __name__ == "__main__":
    run_reproduction(reproduce)
