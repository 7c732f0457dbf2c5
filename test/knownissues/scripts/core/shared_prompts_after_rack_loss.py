"""Sessions that share prompts fill a cluster. Each rack in turn crashes and returns.

--control fills the cluster with prompts that share nothing.
"""

import collections
import functools
import random
import signal
import string
import threading
import time

from tandem_cluster import Cluster, Member, Response, run_scenario, wait_until

NODE_COUNT, RACK_COUNT, GROUP_SIZE, ROUND_COUNT, SETTLE_SECONDS = 6, 3, 6, 4, 5


def fill_cluster(gateway: Member, group_size: int) -> dict[str, Response]:
    streams: dict[str, Response] = {}
    refusal_count = 0
    while refusal_count < 20:
        prefix = "".join(random.choices(string.ascii_letters, k=200_000))
        for _ in range(group_size):
            session_id, response = f"s{len(streams) + refusal_count}", Response()
            body = {"id": session_id, "model": "fake", "prompt": f"{prefix} {session_id}", "max_tokens": 400, "seed": len(streams)}
            threading.Thread(target=gateway.send_request, args=("POST", "/v1/sessions", body, 300, response), daemon=True).start()
            wait_until(functools.partial(getattr, response, "status"), 20, "the create is answered")
            if response.status == 200:
                streams[session_id] = response
            else:
                refusal_count += 1
    return streams


def have_exited(nodes: list[Member]) -> bool:
    return not any(node.is_running() for node in nodes)


def run_faults(cluster: Cluster, is_control: bool) -> str:
    cluster.start_members(NODE_COUNT, RACK_COUNT, node_flags=["--memory=192MiB", "--token-rate=2", "--instant-prompts", "--block-size=4096"])
    gateway = cluster.gateways[0]
    streams = fill_cluster(gateway, 1 if is_control else GROUP_SIZE)

    def is_fully_protected() -> bool:
        return all(status.get("protection") == "full" and not status["same_rack"] for status in map(gateway.get_status, streams))

    for round_index in range(ROUND_COUNT):
        time.sleep(SETTLE_SECONDS)
        wait_until(is_fully_protected, 30, "all sessions report full protection on two racks")
        rack = list(cluster.nodes.values())[round_index % RACK_COUNT::RACK_COUNT]
        for node in rack:
            node.send_signal(signal.SIGKILL)
        wait_until(functools.partial(have_exited, rack), 60, "the nodes have exited")
        time.sleep(8)
        outcomes = collections.Counter(response.describe_outcome() for response in streams.values())
        print(f"fault {round_index + 1}, of {[node.name for node in rack]}: {dict(outcomes)}", flush=True)
        failed_count = sum(bool(response.get_error_code()) for response in streams.values())
        if failed_count:
            return f"fault {round_index + 1} ended {failed_count} of {len(streams)} fully protected sessions"
        for node in rack:
            node.start_process()
            node.wait_until_ready()
    return ""


run_scenario(run_faults)
