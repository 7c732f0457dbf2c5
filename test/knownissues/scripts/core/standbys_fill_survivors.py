"""A full cluster of four nodes has one frozen for 1.5 s. After it has returned and all sessions are protected, another crashes.

--control omits the freeze.
"""

import argparse
import collections
import random
import signal
import string
import time

from local_cluster import Cluster, Stream, create_parser, require_condition, run_scenario, summarize_streams


def fill_cluster(cluster: Cluster) -> dict[str, Stream]:
    """Starts streams of about 1.7 MB until 10 are refused."""
    streams: dict[str, Stream] = {}
    refusal_count = 0
    while refusal_count < 10:
        stream = cluster.create_session(f"s{len(streams) + refusal_count}", "".join(random.choices(string.ascii_letters, k=1500)), 120)
        while not stream.http_status and not stream.outcome:
            time.sleep(0.002)
        if stream.http_status == 200:
            streams[stream.session_id] = stream
        else:
            refusal_count += 1
    return streams


def run_faults(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, ["--memory=48MiB", "--token-rate=1", "--block-size=16384", "--instant-prompts"], gateway_flags=["--queue-timeout=0"])
    streams = fill_cluster(cluster)
    if not arguments.control:
        cluster.nodes["node-1"].send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        cluster.nodes["node-1"].send_signal(signal.SIGCONT)
    time.sleep(5)
    require_condition(lambda: all(cluster.get_status(name).get("protection") == "full" for name in streams), 10, "all sessions are fully protected")
    statuses = [cluster.get_status(name) for name in streams]
    print(sorted(collections.Counter("".join(sorted(node[-1] for node in [status["owner"], *status["buddies"]])) + "/" + (status["standby"] or "-")[-1] for status in statuses).items()))
    cluster.nodes["node-0"].kill_process()
    time.sleep(8)
    print(summarize_streams(list(streams.values())))
    error_codes = [stream.outcome for stream in streams.values() if stream.outcome not in ("", "done length")]
    return f"one crash ended {len(error_codes)} of {len(streams)} fully protected sessions: {sorted(set(error_codes))}" if error_codes else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), run_faults)
