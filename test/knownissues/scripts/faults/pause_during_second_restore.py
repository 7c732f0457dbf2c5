"""A gateway that was paused during a second restore ends the sessions that started after it.

All other members restart with the restore, so none records it as a rollback. The gateway does
so when it resumes. In the control, it is not paused.

Expected (E2, K3): a restore ends only the sessions from before it.
"""

import argparse
import shutil
import signal
import subprocess
import time

from local_cluster import Cluster, create_parser, require_condition, run_scenario, send_request, summarize_streams


def restore_coordinators(cluster: Cluster, snapshot_path: str) -> None:
    for member in cluster.coordinators:
        member.kill_process()
    for member in cluster.coordinators:
        shutil.rmtree(cluster.directory / member.name)
        subprocess.run([*member.command[:2], "restore", snapshot_path, *member.command[2:]], check=True, capture_output=True)
    for member in cluster.coordinators:
        member.start_process()


def check_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(3)
    snapshot_path = str(cluster.directory / "backup.db")
    subprocess.run([cluster.binary, "coordinator", "snapshot", snapshot_path, "--etcd-endpoints", cluster.endpoints], check=True, capture_output=True)
    restore_coordinators(cluster, snapshot_path)
    restarted = [cluster.start_gateway(), *(cluster.start_node(index, ["--block-size", "1024"]) for index in range(3))]
    paused = cluster.start_gateway()
    cluster.wait_until_ready()
    for _ in range(200):
        send_request(cluster.gateways[0].port, "POST", "/v1/sessions", {"model": "fake", "prompt": "Hello", "max_tokens": 1})
    time.sleep(2)
    if not arguments.control:
        paused.send_signal(signal.SIGSTOP)
    for member in restarted:
        member.kill_process()
    restore_coordinators(cluster, snapshot_path)
    for member in restarted:
        member.start_process()
    require_condition(lambda: all(member.is_ready() for member in restarted), 30, "the restarted members are ready")
    time.sleep(6)
    streams = [cluster.create_session(f"s{index}", "Hello", 10000) for index in range(8)]
    require_condition(lambda: all(len(stream.events) > 80 for stream in streams), 10, "all streams deliver tokens")
    paused.send_signal(signal.SIGCONT)
    time.sleep(8)
    return summarize_streams(streams) if any(stream.outcome for stream in streams) else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_streams)
