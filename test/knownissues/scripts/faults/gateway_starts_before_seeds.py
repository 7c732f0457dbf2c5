"""A gateway that starts while its own etcd is empty and its seeds are not back yet serves cell-0 as the whole cluster.

The coordinators of both cells and the gateway stop, as when their shared machines do. cell-0 starts from an empty
directory, then the gateway, and then cell-1 with its data. In the control, cell-1 starts before the gateway.

Expected (A1, Y4; --seed-endpoints; internal/README.md, rule C7): no live session gives 404, and an ID has one session.
"""

import argparse
import re
import shutil
import subprocess
import time

from create_before_cell_repair import start_cell
from local_cluster import Cluster, SetupError, create_parser, require_condition, run_scenario, send_request, wait_until

SESSION_COUNT = 10


def check_start(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 1)
    seed_endpoint = cluster.endpoints
    start_cell(cluster, 0)
    gateway = cluster.start_gateway([] if arguments.without_seeds else ["--seed-endpoints", seed_endpoint])
    cluster.wait_until_ready()

    def run_command(*words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [cluster.binary, "cell", *words, "--etcd-endpoints", cluster.endpoints, "--seed-endpoints", seed_endpoint]
        return subprocess.run(command, capture_output=True, text=True, timeout=30, check=check)

    def create_session(session_id: str) -> int:
        return send_request(gateway.port, "POST", "/v1/sessions", {"id": session_id, "model": "fake", "prompt": "Hello", "max_tokens": 1})[0]

    session_ids = [f"s{index}" for index in range(SESSION_COUNT)]
    run_command("add", f"1={seed_endpoint}")
    run_command("drain", "0")  # All sessions run in cell-1.
    time.sleep(0.5)
    if any(create_session(session_id) != 200 for session_id in session_ids):
        raise SetupError("a create was refused")
    run_command("add", "0")

    intact, emptied = cluster.coordinators
    for member in (gateway, intact, emptied):
        member.kill_process()
    shutil.rmtree(cluster.directory / emptied.name)
    emptied.start_process()
    if arguments.control:
        intact.start_process()
    time.sleep(4)
    gateway.start_process()
    wait_until(gateway.is_ready, 5)
    hidden_count = sum(send_request(gateway.port, "GET", f"/v1/sessions/{session_id}")[0] == 404 for session_id in session_ids)
    for session_id in session_ids:
        create_session(session_id)
    if not arguments.control:
        intact.start_process()
    cluster.wait_until_ready()
    time.sleep(2)
    result = run_command("repair", check=False)
    duplicate_ids = re.findall(r'"/(s\d+)"', result.stderr)
    if duplicate_ids or hidden_count:
        return f"{len(duplicate_ids)} IDs have two live sessions, and {hidden_count} live sessions gave 404"
    result.check_returncode()
    require_condition(lambda: all(send_request(gateway.port, "GET", f"/v1/sessions/{session_id}")[0] == 200 for session_id in session_ids), 30, "all sessions are found")
    return ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--without-seeds", action="store_true", help="give the gateway only the etcd of cell-0")
    run_scenario(parser, check_start)
