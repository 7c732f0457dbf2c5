"""Sessions that share prompts fill a cluster. Each rack in turn crashes and returns.

--control fills the cluster with prompts that share nothing.
"""

import argparse
import functools
import random
import signal
import string
import time

from local_cluster import Cluster, Member, Stream, create_parser, require_condition, run_scenario, summarize_streams

NODE_COUNT, RACK_COUNT, GROUP_SIZE, ROUND_COUNT, SETTLE_SECONDS = 6, 3, 6, 4, 5


def fill_cluster(cluster: Cluster, group_size: int) -> dict[str, Stream]:
    streams: dict[str, Stream] = {}
    refusal_count = 0
    while refusal_count < 20:
        prefix = "".join(random.choices(string.ascii_letters, k=200_000))
        for _ in range(group_size):
            session_id = f"s{len(streams) + refusal_count}"
            body = {"id": session_id, "model": "fake", "prompt": f"{prefix} {session_id}", "max_tokens": 400, "seed": len(streams)}
            stream = Stream(session_id, cluster.gateways[0].port, "POST", "/v1/sessions", body)
            require_condition(functools.partial(getattr, stream, "http_status"), 20, "the create is answered")
            if stream.http_status == 200:
                streams[session_id] = stream
            else:
                refusal_count += 1
    return streams


def have_exited(nodes: list[Member]) -> bool:
    return not any(node.is_running() for node in nodes)


def run_faults(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(NODE_COUNT, ["--memory=192MiB", "--token-rate=2", "--instant-prompts", "--block-size=4096"], rack_count=RACK_COUNT,
                          gateway_flags=["--queue-timeout=0"])
    streams = fill_cluster(cluster, 1 if arguments.control else GROUP_SIZE)

    def is_fully_protected() -> bool:
        return all(status.get("protection") == "full" and not status["same_rack"] for status in map(cluster.get_status, streams))

    for round_index in range(ROUND_COUNT):
        time.sleep(SETTLE_SECONDS)
        require_condition(is_fully_protected, 30, "all sessions report full protection on two racks")
        rack = list(cluster.nodes.values())[round_index % RACK_COUNT::RACK_COUNT]
        for node in rack:
            node.send_signal(signal.SIGKILL)
        require_condition(functools.partial(have_exited, rack), 60, "the nodes have exited")
        time.sleep(8)
        print(f"fault {round_index + 1}, of {[node.name for node in rack]}: {summarize_streams(list(streams.values()))}", flush=True)
        failed_count = sum(stream.outcome not in ("", "done length") for stream in streams.values())
        if failed_count:
            return f"fault {round_index + 1} ended {failed_count} of {len(streams)} fully protected sessions"
        for node in rack:
            node.start_process()
            require_condition(node.is_ready, 30, f"{node.name} is ready")
    return ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), run_faults)
