"""Adding a force-removed cell again brings its sessions back as failed, including IDs that clients have deleted since.

The control empties the removed cell's coordinator before the add. A refusal of the add also passes.

Expected (A4; docs/cells.md, 'remove --force': "their IDs are free"): a free ID gets 404, and a create with it succeeds.
"""

import argparse
import shutil
import subprocess
import time
from collections import Counter

from create_before_cell_repair import start_cell
from local_cluster import Cluster, SetupError, create_parser, run_scenario, send_request


def check_add(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    gateway = cluster.start_gateway()
    start_cell(cluster, 1)

    def run_command(*words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run([cluster.binary, "cell", *words, "--etcd-endpoints", first_endpoint], timeout=40, check=check, capture_output=True, text=True)

    def create_session(session_id: str) -> int:
        return send_request(gateway.port, "POST", "/v1/sessions", {"id": session_id, "model": "fake", "prompt": "Hello", "max_tokens": 1})[0]

    def send_to_session(method: str, session_id: str) -> int:
        return send_request(gateway.port, method, f"/v1/sessions/{session_id}")[0]

    run_command("add", f"1={cluster.endpoints}")
    time.sleep(1)
    session_ids = [f"s{index}" for index in range(30)]
    if any(create_session(session_id) != 200 for session_id in session_ids):
        raise SetupError("a create was refused")
    run_command("remove", "1", "--force")
    time.sleep(2)
    free_ids = [session_id for session_id in session_ids if send_to_session("GET", session_id) == 404]
    if not free_ids or any((create_session(free_id), send_to_session("DELETE", free_id)) != (200, 204) for free_id in free_ids):
        raise SetupError("the removed cell's IDs are not free")
    if arguments.control:
        coordinator = cluster.coordinators[1]
        coordinator.kill_process()
        shutil.rmtree(cluster.directory / coordinator.name)
        coordinator.start_process()
        time.sleep(3)
        cluster.wait_until_ready()
    result = run_command("add", f"1={cluster.endpoints}", check=False)
    if "a new cell must be empty" in result.stderr:
        return ""
    result.check_returncode()
    time.sleep(2)
    statuses = Counter((send_to_session("GET", free_id), create_session(free_id)) for free_id in free_ids)
    return "" if set(statuses) == {(404, 200)} else f"statuses of (GET, create) for deleted IDs: {dict(statuses)}"


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_add)
