"""A gateway with thousands of streams suddenly shares its core with eight busy loops.

Expected: no stream ends, or pauses for over 3 s. The control starts no loop.
"""

import argparse
import os
import subprocess
import time

from cpu_shortage import find_violation, pin_process
from local_cluster import Cluster, create_parser, require_condition, run_scenario, summarize_streams


def check_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(arguments.nodes, ["--block-size", "16", "--token-rate", "4", "--max-streams", "1000"], rack_count=6)
    streams = []
    for index in range(arguments.streams):
        streams.append(cluster.create_session(f"s{index}", f"prompt {index}", 5000))
        time.sleep(arguments.start_interval)
    require_condition(lambda: all(stream.events or stream.outcome for stream in streams), 30, "all requests are answered")
    admitted = [stream for stream in streams if stream.http_status == 200]
    core = max(os.sched_getaffinity(0))
    pin_process(cluster.gateways[0].process.pid, {core})
    for pid in [os.getpid(), *(member.process.pid for member in [*cluster.nodes.values(), *cluster.coordinators])]:
        pin_process(pid, os.sched_getaffinity(pid) - {core} or {core})
    command = ["taskset", "--cpu-list", str(core), "timeout", "12", "sh", "-c", "while :; do :; done"]
    for loop in [subprocess.Popen(command) for _ in range(0 if arguments.control else arguments.loops)]:
        loop.wait()
    print(f"{len(admitted)} of {len(streams)} streams were admitted: {summarize_streams(admitted)}")
    return find_violation(admitted)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--streams", type=int, default=3000)
    parser.add_argument("--start-interval", type=float, default=0.003)
    parser.add_argument("--loops", type=int, default=8)
    run_scenario(parser, check_streams)
