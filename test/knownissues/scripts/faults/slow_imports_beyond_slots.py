"""A few turns beyond an engine's slots make all streams of the node pause for over 3 s, again and again.

Four nodes have 8 slots each and 18 turns in all. One drains and one crashes, which leaves 16 slots. The import
of a context takes 1.5 s. The control has 12 turns, which fit.
"""

import argparse
import shlex
import signal
import sys
import time
from collections import Counter

import crashing_engine
from local_cluster import Cluster, build_prompt, create_parser, require_condition, run_scenario, summarize_streams


def check_time_slices(cluster: Cluster, arguments: argparse.Namespace) -> str:
    engine = [sys.executable, crashing_engine.__file__, "--max-sequences=8", f"--import-seconds={arguments.import_seconds}"]
    cluster.start_members(4, ["--engine-command", shlex.join(engine), "--max-streams=8"])
    streams = []
    for index in range(12 if arguments.control else 18):
        streams.append(cluster.create_session(f"s{index}", build_prompt(f"s{index}", 200), 8000, "tiny"))
        require_condition(lambda: streams[-1].events, 10, "the stream delivers tokens")
    cluster.nodes["node-0"].send_signal(signal.SIGTERM)
    require_condition(cluster.nodes["node-0"].has_exited, 20, "node-0 has drained")
    time.sleep(3)
    cluster.nodes["node-1"].kill_process()
    time.sleep(10)
    for stream in streams:
        stream.reset_longest_pause()
    token_count = sum(len(stream.events) for stream in streams)
    time.sleep(15)
    token_rate = (sum(len(stream.events) for stream in streams) - token_count) / 15
    print("owners:", dict(Counter(cluster.get_status(stream.session_id).get("owner") for stream in streams)))
    print(f"10 to 25 s after the crash: {token_rate:.0f} tokens/s, where 16 slots give 640; {summarize_streams(streams)}")
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--import-seconds", type=float, default=1.5)
    run_scenario(parser, check_time_slices)
