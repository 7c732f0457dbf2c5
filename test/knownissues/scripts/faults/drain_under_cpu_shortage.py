"""Six of eight nodes drain at once while the cluster is short of CPU.

Expected: no stream pauses for over 3 s. Once the streams run, all members share one core. The
control leaves them all cores.
"""

import argparse
import signal
import time

from cpu_shortage import find_violation, pin_members
from local_cluster import Cluster, build_prompt, create_parser, run_scenario, summarize_streams


def check_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(8, ["--block-size", "256", "--max-streams", "1000", "--instant-prompts"])
    streams = []
    for index in range(600):
        streams.append(cluster.create_session(f"s{index}", build_prompt(f"p{index}", 4000), 8000))
        time.sleep(0.01)
    time.sleep(2)
    if not arguments.control:
        pin_members(cluster)
    for node in list(cluster.nodes.values())[:6]:
        node.send_signal(signal.SIGTERM)
    time.sleep(12)
    admitted = [stream for stream in streams if stream.http_status == 200]
    causes = [str(line.get("cause")) for node in cluster.nodes.values() for line in node.read_log()]
    print(f"{sum(cause.endswith('_silent') for cause in causes)} logged failovers from healthy nodes: {summarize_streams(admitted)}")
    return find_violation(admitted)


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_streams)
