"""Two nodes crash 2 s apart while the standbys of 100,000-token contexts lack their blocks.

Blocks and link are both 1/16 of their defaults, so a context's copy takes its usual time.
Expected: no pause over 3 s. The control waits until all standbys are complete.
"""

import argparse
import time
from collections import Counter

from local_cluster import Cluster, Stream, build_prompt, create_parser, require_condition, run_scenario, summarize_streams, wait_until


def count_states(cluster: Cluster, streams: list[Stream]) -> Counter[tuple[object, object]]:
    statuses = [cluster.get_status(stream.session_id) for stream in streams]
    return Counter((status.get("protection"), status.get("complete_copies")) for status in statuses)


def check_faults(cluster: Cluster, arguments: argparse.Namespace) -> str:
    flags = ["--block-size", "4096", "--link-gbps", "0.625", "--instant-prompts", "--memory", "2GiB"]
    cluster.start_members(arguments.nodes, flags)
    streams = []
    for index in range(arguments.sessions):
        streams.append(cluster.create_session(f"s{index}", build_prompt(f"s{index}", 100000), 100000))
        time.sleep(0.05)
    require_condition(lambda: all(stream.events for stream in streams), 120, "all streams deliver tokens")
    if arguments.control:
        require_condition(lambda: set(count_states(cluster, streams)) == {("full", 3)}, 120, "all standbys are complete")
    print(f"protection and complete_copies: {dict(count_states(cluster, streams))}; {summarize_streams(streams)}")
    for stream in streams:
        stream.reset_longest_pause()
    for node in list(cluster.nodes.values())[:2]:
        node.kill_process()
        time.sleep(2)
    print(f"protection and complete_copies: {dict(count_states(cluster, streams))}")
    time.sleep(2)
    wait_until(lambda: all(stream.get_current_pause() < 0.5 for stream in streams), arguments.timeout)
    print(f"still stopped: {sum(stream.get_current_pause() > 0.5 for stream in streams)}; longest pauses:", sorted((round(stream.get_longest_pause(), 1) for stream in streams), reverse=True)[:12])
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--sessions", type=int, default=32)
    parser.add_argument("--timeout", type=float, default=60, help="longest wait for the streams to continue")
    run_scenario(parser, check_faults)
