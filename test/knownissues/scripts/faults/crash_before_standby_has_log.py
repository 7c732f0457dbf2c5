"""A crash pauses streams for over 3 s, because they have no standby with the log.

node-0 drains, and node-1 crashes as soon as it has exited. Blocks have 16
bytes, so only logs use the link of 0.25 Gbit/s. Expected: no pause over 3 s. The control waits for complete
standbys before the crash.
"""

import argparse
import signal
import time
from collections import Counter

from local_cluster import Cluster, build_prompt, create_parser, require_condition, run_scenario, summarize_streams, wait_until


def check_crash(cluster: Cluster, arguments: argparse.Namespace) -> str:
    flags = ["--block-size", "16", "--instant-prompts", "--memory", "2GiB", "--token-rate", "10", f"--link-gbps={arguments.link_gbps}"]
    cluster.start_members(arguments.nodes, flags)
    streams = []
    for index in range(arguments.sessions):
        streams.append(cluster.create_session(f"s{index}", build_prompt(f"s{index}", arguments.context_tokens), 10000))
        if index % 4 == 3:
            require_condition(lambda: streams[-1].events, 20, "the stream delivers tokens")

    def count_values(field: str) -> Counter[object]:
        return Counter(cluster.get_status(stream.session_id).get(field) for stream in streams)

    require_condition(lambda: set(count_values("complete_copies")) == {3}, 60, "all standbys are complete")
    for stream in streams:
        stream.reset_longest_pause()
    cluster.nodes["node-0"].send_signal(signal.SIGTERM)
    print(f"node-0 exited with {cluster.nodes['node-0'].process.wait(120)}; {summarize_streams(streams)}")
    if arguments.control:
        require_condition(lambda: set(count_values("complete_copies")) == {3}, 60, "all standbys are complete")
    cluster.nodes["node-1"].kill_process()
    time.sleep(2)
    wait_until(lambda: all(stream.get_current_pause() < 0.5 for stream in streams), 40)
    print(summarize_streams(streams))
    if any(stream.outcome for stream in streams):
        time.sleep(10)
        print(f"states 10 s later: {dict(count_values('state'))}")
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--sessions", type=int, default=200)
    parser.add_argument("--context-tokens", type=int, default=100000)
    parser.add_argument("--link-gbps", type=float, default=0.25)
    run_scenario(parser, check_crash)
