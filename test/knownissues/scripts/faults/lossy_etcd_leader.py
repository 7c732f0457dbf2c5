"""Requests wait for seconds while etcd's leader loses 40% of its packets, because it stays the leader.

Needs root, nft and its own network namespace. In the control, no packet is lost.

Expected (P1, B10): one coordinator's link delays no request by 3 s, and gets none refused.
"""

import argparse
import time

from local_cluster import Cluster, create_parser, run_scenario, wait_until
from packet_filter import drop_packets


def check_requests(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(3, ["--block-size", "1024"], coordinator_count=3)
    leader = max(cluster.coordinators, key=lambda member: member.read_metric("etcd_server_is_leader"))
    peer_port = leader.command[leader.command.index("--peer-listen") + 1].split(":")[1]
    if not arguments.control:
        drop_packets([f"tcp {field} {{ {leader.port}, {peer_port} }} numgen random mod 100 < 40" for field in ["sport", "dport"]])
    streams = []
    for index in range(50):
        streams.append(cluster.create_session(f"s{index}", "Hello", 1))
        time.sleep(0.2)
    wait_until(lambda: all(stream.outcome for stream in streams), 20)
    for stream in streams:
        if stream.outcome != "done length" and not stream.outcome.startswith("503 "):
            return f"a create ended with {stream.outcome!r}"
    delayed_count = sum(stream.outcome != "done length" or stream.ended_at - stream.started_at > 3 for stream in streams)
    return f"{delayed_count} of {len(streams)} creates took over 3 s or got 503" if delayed_count else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_requests)
