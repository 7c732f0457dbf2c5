"""Retried requests that are in flight when a restored home returns get 404 or a second session.

Clients repeat GETs and creates of live sessions of cell-0, whose pointers cell-1 loses.
--variant short: cell-1 starts from an empty directory at once. --variant frozen: the gateway is frozen during
the restore. --variant both: cell-0's coordinator is down during the restore too, as when their shared machines are.
The control is a restore of 4 s without any of these.

Expected (A1; internal/README.md, rule C7): an ID has one session, and no live session gives 404.
"""

import argparse
import re
import shutil
import signal
import subprocess
import threading
import time

from create_before_cell_repair import start_cell
from local_cluster import Cluster, SetupError, create_parser, require_condition, run_scenario, send_request

SESSION_COUNT = 80


def check_restore(cluster: Cluster, arguments: argparse.Namespace) -> str:
    variant = "both" if arguments.control else arguments.variant
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    gateway = cluster.start_gateway()
    restore_flags = start_cell(cluster, 1)
    time.sleep(1)

    def run_command(*words: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [cluster.binary, *words, "--etcd-endpoints", first_endpoint]
        return subprocess.run(command, capture_output=True, text=True, timeout=30, check=check)

    def create_session(session_id: str) -> int:
        return send_request(gateway.port, "POST", "/v1/sessions", {"id": session_id, "model": "fake", "prompt": "Hello", "max_tokens": 1})[0]

    session_ids = [f"s{index}" for index in range(SESSION_COUNT)]
    snapshot_path = str(cluster.directory / "backup.db")
    run_command("cell", "add", f"1={cluster.endpoints}")
    run_command("coordinator", "snapshot", snapshot_path)
    # All sessions run in cell-0, and half of them get a pointer in cell-1.
    run_command("cell", "drain", "1")
    time.sleep(0.5)
    if any(create_session(session_id) != 200 for session_id in session_ids):
        raise SetupError("a create was refused")
    run_command("cell", "add", "1")
    time.sleep(1)

    hidden_ids: list[str] = []

    def repeat_request(index: int) -> None:
        session_id = session_ids[index]
        time.sleep(index / 40 if variant == "both" else 0)
        for _ in range(20):
            status = create_session(session_id) if index % 2 else send_request(gateway.port, "GET", f"/v1/sessions/{session_id}")[0]
            if status == 404:
                hidden_ids.append(session_id)
            if status != 503:
                return
            time.sleep(1)  # Retry-After

    intact, restored = cluster.coordinators
    stops_both = variant == "both" and not arguments.control
    if variant == "frozen":
        gateway.send_signal(signal.SIGSTOP)
    restored.kill_process()
    if stops_both:
        intact.kill_process()
    if variant == "both":
        time.sleep(2)
    clients = [threading.Thread(target=repeat_request, args=(index,)) for index in range(SESSION_COUNT)]
    for client in clients:
        client.start()
    shutil.rmtree(cluster.directory / restored.name)
    if variant != "short":
        subprocess.run([cluster.binary, "coordinator", "restore", snapshot_path + ".cell-1", *restore_flags], check=True, capture_output=True)
        time.sleep(2)
    restored.start_process()
    if stops_both:
        intact.start_process()
    if variant == "frozen":
        time.sleep(2)
        gateway.send_signal(signal.SIGCONT)
    for client in clients:
        client.join()
    cluster.wait_until_ready()
    result = run_command("cell", "repair", check=False)
    duplicate_ids = re.findall(r'"/(s\d+)"', result.stderr)
    if duplicate_ids or hidden_ids:
        return f"{len(duplicate_ids)} IDs have two live sessions, and {len(hidden_ids)} live sessions gave 404"
    result.check_returncode()
    require_condition(lambda: all(send_request(gateway.port, "GET", f"/v1/sessions/{session_id}")[0] == 200 for session_id in session_ids), 30, "all sessions are found")
    return ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--variant", choices=["both", "short", "frozen"], default="short")
    run_scenario(parser, check_restore)
