"""A create whose gateway is frozen for longer than --abandon-timeout gets a final 404 session_deleted.

--control freezes the gateway for less than that timeout.
"""

import argparse
import collections
import random
import signal
import threading
import time

from local_cluster import Cluster, SetupError, create_parser, fetch_response, run_scenario


def send_requests(port: int, is_stored: bool, stop_event: threading.Event, statuses: list[int]) -> None:
    while not stop_event.is_set():
        body = {"model": "fake", "input": f"Hello {random.getrandbits(40)}", "max_output_tokens": 2, "store": is_stored}
        statuses.append(fetch_response(port, "POST", "/v1/responses", body)[0])


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    statuses: list[int] = []
    stop_event = threading.Event()
    cluster.start_members(4, ["--block-size", "1024", "--abandon-timeout", "2s", "--token-rate", "400"])
    threads = [threading.Thread(target=send_requests, args=(cluster.gateways[0].port, is_stored, stop_event, statuses))
               for is_stored in [True] * 32 + [False] * 16]
    for thread in threads:
        thread.start()
    time.sleep(1)
    for _ in range(6):
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        time.sleep(1 if arguments.control else 3.5)
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(1)
        if 404 in statuses:
            break
    stop_event.set()
    for thread in threads:
        thread.join()
    print(f"status counts: {dict(collections.Counter(statuses))}")
    if 200 not in statuses:
        raise SetupError("no create has status 200")
    return f"{statuses.count(404)} creates have status 404, expected 200 or 503" if 404 in statuses else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
