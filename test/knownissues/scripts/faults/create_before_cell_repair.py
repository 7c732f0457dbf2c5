"""A repeated create between a cell's restore and 'tandem cell repair' must find its session.

The restore has removed the pointers of about half of the IDs. The control omits the creates.

Expected (A1): an ID has one session, and no live session gives 404.
"""

import argparse
import re
import shutil
import subprocess
import time

from local_cluster import Cluster, Member, SetupError, allocate_port, create_parser, run_scenario, send_request

SESSION_COUNT = 200


def start_cell(cluster: Cluster, cell: int) -> list[str]:
    """Start one coordinator and three nodes, and return the coordinator's flags for a restore."""
    name, port = f"coordinator-{cell}", allocate_port()
    flags = ["--data-dir", str(cluster.directory / name), "--peer-listen", f"127.0.0.1:{allocate_port()}"]
    cluster.endpoints = f"127.0.0.1:{port}"
    command = [cluster.binary, "coordinator", *flags, "--listen", cluster.endpoints, "--cell", str(cell)]
    cluster.coordinators.append(Member(name, command, cluster.directory, port))
    for index in range(3):
        cluster.start_node(3 * cell + index, ["--block-size", "1024", "--cell", str(cell)])
    cluster.wait_until_ready()
    return [*flags, "--name", name]


def check_repair(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    gateway = cluster.start_gateway()
    restore_flags = start_cell(cluster, 1)
    time.sleep(1)

    def run_command(*words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [cluster.binary, *words, "--etcd-endpoints", first_endpoint]
        return subprocess.run(command, capture_output=True, text=True, timeout=30, check=check)

    def create_session(session_id: str) -> None:
        status, body = send_request(gateway.port, "POST", "/v1/sessions", {"id": session_id, "model": "fake", "prompt": "Hello", "max_tokens": 1})
        if status != 200:
            raise SetupError(f"the create of {session_id} returned {status}: {body}")

    session_ids = [f"s{index}" for index in range(SESSION_COUNT)]

    def list_hidden_ids() -> list[str]:
        return [session_id for session_id in session_ids if send_request(gateway.port, "GET", f"/v1/sessions/{session_id}")[0] == 404]

    snapshot_path = str(cluster.directory / "backup.db")
    run_command("cell", "add", f"1={cluster.endpoints}")
    run_command("coordinator", "snapshot", snapshot_path)
    # All sessions run in cell-0, and half of them get a pointer in cell-1.
    run_command("cell", "drain", "1")
    time.sleep(0.5)
    for session_id in session_ids:
        create_session(session_id)
    run_command("cell", "add", "1")

    restored = cluster.coordinators[1]
    restored.kill_process()
    shutil.rmtree(cluster.directory / restored.name)
    subprocess.run([cluster.binary, "coordinator", "restore", snapshot_path + ".cell-1", *restore_flags], check=True, capture_output=True)
    restored.start_process()
    cluster.wait_until_ready()
    time.sleep(10)
    hidden_ids = list_hidden_ids()
    if not arguments.control:
        for session_id in session_ids:
            create_session(session_id)
    result = run_command("cell", "repair", check=False)
    print(result.stderr)
    duplicate_ids = re.findall(r'"/(s\d+)"', result.stderr)
    if duplicate_ids or hidden_ids:
        return f"{len(duplicate_ids)} IDs had two live sessions, and {len(hidden_ids)} gave 404 before the repair"
    result.check_returncode()
    time.sleep(1)
    hidden_ids = list_hidden_ids()
    return f"{len(hidden_ids)} sessions give 404 after the repair" if hidden_ids else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_repair)
