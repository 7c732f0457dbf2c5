"""A full cluster of four nodes has one frozen for 1.5 s. After it has returned and all sessions are protected, another crashes.

--control omits the freeze.
"""

import collections
import random
import signal
import string
import threading
import time

from tandem_cluster import Cluster, Member, Response, run_scenario, wait_until


def fill_cluster(gateway: Member) -> dict[str, Response]:
    """Starts streams of about 1.7 MB until 10 are refused."""
    streams: dict[str, Response] = {}
    refusal_count = 0
    while refusal_count < 10:
        session_id, response = f"s{len(streams) + refusal_count}", Response()
        body = {"id": session_id, "model": "fake", "prompt": "".join(random.choices(string.ascii_letters, k=1500)), "max_tokens": 120}
        threading.Thread(target=gateway.send_request, args=("POST", "/v1/sessions", body, 300, response), daemon=True).start()
        while not response.status and not response.transport_error:
            time.sleep(0.002)
        if response.status == 200:
            streams[session_id] = response
        else:
            refusal_count += 1
    return streams


def run_faults(cluster: Cluster, is_control: bool) -> str:
    cluster.start_members(4, node_flags=["--memory=48MiB", "--token-rate=1", "--block-size=16384", "--instant-prompts"])
    gateway = cluster.gateways[0]
    streams = fill_cluster(gateway)
    if not is_control:
        cluster.nodes["node-1"].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        cluster.nodes["node-1"].send_signal(signal.SIGCONT)
    time.sleep(5)
    wait_until(lambda: all(gateway.get_status(name).get("protection") == "full" for name in streams), 10, "all sessions are fully protected")
    statuses = [gateway.get_status(name) for name in streams]
    print(sorted(collections.Counter("".join(sorted(node[-1] for node in [status["owner"], *status["buddies"]])) + "/" + (status["standby"] or "-")[-1] for status in statuses).items()))
    cluster.nodes["node-0"].kill_process()
    time.sleep(8)
    print(dict(collections.Counter(response.describe_outcome() for response in streams.values())), f"longest gap {max(response.get_longest_gap() for response in streams.values()):.1f} s")
    error_codes = [response.get_error_code() for response in streams.values() if response.get_error_code()]
    return f"one crash ended {len(error_codes)} of {len(streams)} fully protected sessions: {sorted(set(error_codes))}" if error_codes else ""


run_scenario(run_faults)
