"""A cluster that is short of CPU admits more streams than it can serve.

Expected: the excess is refused, and no admitted stream pauses for over 3 s. All members share one
core, and the clients use the others. The control starts 20 streams.
"""

import argparse
import contextlib
import os
import random
import time

from local_cluster import Cluster, Stream, create_parser, run_scenario, summarize_streams


def pin_process(pid: int, cores: set[int]) -> None:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


def pin_members(cluster: Cluster) -> None:
    core = random.choice(sorted(os.sched_getaffinity(0)))
    for member in cluster.list_members():
        pin_process(member.process.pid, {core})


def find_violation(admitted: list[Stream]) -> str:
    return summarize_streams(admitted) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in admitted) else ""


def check_admitted_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(arguments.nodes, ["--block-size", str(arguments.block_size), "--token-rate", str(arguments.token_rate)], rack_count=6)
    pin_members(cluster)
    streams = []
    for index in range(20 if arguments.control else arguments.streams):
        streams.append(cluster.create_session(f"s{index}", f"prompt {index}", 5000))
        time.sleep(0.005)
    time.sleep(15)
    admitted = [stream for stream in streams if stream.http_status == 200]
    print(f"{len(admitted)} of {len(streams)} streams were admitted: {summarize_streams(admitted)}")
    return find_violation(admitted)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--streams", type=int, default=900)
    parser.add_argument("--block-size", type=int, default=512)
    parser.add_argument("--token-rate", type=int, default=40)
    run_scenario(parser, check_admitted_streams)
