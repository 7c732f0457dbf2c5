"""Five nodes are filled with running turns, and two crash 2 s apart.

The others have memory for one copy of each turn's blocks, but not for two. Expected: every stream
resumes within 3 s. The control omits the second crash.
"""

import argparse
import time

from local_cluster import Cluster, Stream, build_prompt, create_parser, require_condition, run_scenario, summarize_streams


def check_survivors(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(5, ["--memory=32MiB", "--block-size=4096", "--instant-prompts", "--token-rate=10"], gateway_flags=["--queue-timeout=0"])
    streams: list[Stream] = []
    while sum(stream.http_status == 503 for stream in streams) < 10:
        streams.append(cluster.create_session(f"s{len(streams)}", build_prompt(f"s{len(streams)}", 3000), 500))
        require_condition(lambda: streams[-1].events or streams[-1].outcome, 10, "the request is answered")
    time.sleep(1)
    cluster.nodes["node-3"].kill_process()
    time.sleep(2)
    if not arguments.control:
        cluster.nodes["node-4"].kill_process()
    time.sleep(10)
    admitted = [stream for stream in streams if stream.events]
    print(summarize_streams(admitted))
    return summarize_streams(admitted) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in admitted) else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_survivors)
