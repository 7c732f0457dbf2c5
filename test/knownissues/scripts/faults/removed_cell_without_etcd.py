"""A gateway that reaches no etcd streams a session of a cell that is removed. Its ID is then used again.

With --lost, the cell's coordinator has stopped, but its nodes run.
Needs root, nft and its own network namespace. In the control, the gateway reaches etcd.

Expected (A1; docs/cells.md, Add, drain and remove): the stream ends with session_lost.
"""

import argparse
import subprocess
import time

from create_before_cell_repair import start_cell
from local_cluster import Cluster, create_parser, require_condition, run_scenario, summarize_streams, wait_until
from packet_filter import drop_packets

# The isolated gateway runs with this group, by which nft finds its packets.
GROUP_ID = 65533


def check_stream(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    isolated = cluster.start_gateway()
    isolated.kill_process()
    isolated.command = ["setpriv", f"--regid={GROUP_ID}", "--keep-groups", *isolated.command]
    isolated.start_process()
    cluster.start_gateway()
    start_cell(cluster, 1)
    time.sleep(1)

    def run_command(*words: str) -> None:
        subprocess.run([cluster.binary, "cell", *words, "--etcd-endpoints", first_endpoint], capture_output=True, timeout=30, check=True)

    run_command("add", f"1={cluster.endpoints}")
    run_command("drain", "0")
    time.sleep(2)
    first = cluster.create_session("s", "Hello", 10000)
    require_condition(lambda: first.events, 10, "the stream delivers tokens")
    run_command("add", "0")
    if not arguments.control:
        drop_packets([f"meta skgid {GROUP_ID} tcp dport {member.port}" for member in cluster.coordinators], hook="output")
    time.sleep(4)  # Its watches still receive until it has closed them.
    if arguments.lost:
        cluster.coordinators[1].kill_process()
    run_command("remove", "1", "--lost" if arguments.lost else "--force")
    time.sleep(1)
    second = cluster.create_session("s", "Another prompt", 10000, gateway_index=1)
    require_condition(lambda: second.events, 10, "the ID has a second session")
    if not wait_until(lambda: first.outcome, 3):
        return "two sessions with one ID are streaming"
    return "" if first.outcome == "error session_lost" else summarize_streams([first])


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--lost", action="store_true", help="stop the cell's coordinator, and remove it with --lost")
    run_scenario(parser, check_stream)
