"""A coordinator that missed a recorded rollback returns, and the coordinators keep two histories.

All three restore a snapshot. Later two restore it again, while nodes and gateways run and record
the rollback. The third then returns with its data. In the control, it restores too.

Expected (E2, B3; journal/bug-directory-rollback.md, 3): it rejoins as a new member, and the
sessions that started after the restore survive its return and one node's crash.
"""

import argparse
import shutil
import signal
import subprocess
import time
from collections import Counter

from local_cluster import Cluster, Member, create_parser, require_condition, run_scenario, send_request, summarize_streams


def restore_coordinators(cluster: Cluster, members: list[Member]) -> None:
    for member in cluster.coordinators:
        member.process.kill()
    for member in cluster.coordinators:
        member.process.wait()
    for member in members:
        shutil.rmtree(cluster.directory / member.name)
        subprocess.run([*member.command[:2], "restore", cluster.directory / "backup.db", *member.command[2:]], check=True, capture_output=True)


def check_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(3)
    *restored, late = cluster.coordinators
    command = [cluster.binary, "coordinator", "snapshot", str(cluster.directory / "backup.db"), "--etcd-endpoints", cluster.endpoints]
    subprocess.run(command, check=True, capture_output=True)
    restore_coordinators(cluster, cluster.coordinators)
    for member in cluster.coordinators:
        member.start_process()
    for index in range(4):
        cluster.start_node(index, ["--block-size", "1024"])
    gateway = cluster.start_gateway()
    cluster.wait_until_ready()
    for _ in range(arguments.election_count):
        leader = max(cluster.coordinators, key=lambda member: member.read_metric("etcd_server_is_leader"))
        leader.send_signal(signal.SIGTERM)
        leader.process.wait(20)
        leader.start_process()
        cluster.wait_until_ready()
    for _ in range(100):
        send_request(gateway.port, "POST", "/v1/sessions", {"model": "fake", "prompt": "Hello", "max_tokens": 1})

    restore_coordinators(cluster, cluster.coordinators if arguments.control else restored)
    for member in restored:
        member.start_process()
    time.sleep(8)
    streams = [cluster.create_session(f"s{index}", "Hello", 10000) for index in range(16)]
    require_condition(lambda: all(len(stream.events) > 40 for stream in streams), 10, "all streams deliver tokens")
    late.start_process()
    time.sleep(12)
    print("before the crash:", summarize_streams(streams))
    cluster.nodes["node-0"].kill_process()
    time.sleep(10)
    for name in ["etcd_debugging_mvcc_current_revision", "etcd_server_is_leader"]:
        print(name, [member.read_metric(name) for member in cluster.coordinators])
    print("running and ready:", [(member.is_running(), member.is_ready()) for member in cluster.coordinators])
    print(Counter((member.name, line["msg"][:45]) for member in cluster.list_members() for line in member.read_log() if line["level"] == "ERROR"))
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--election-count", type=int, default=2, help="restarts of the leader between the restores")
    run_scenario(parser, check_streams)
