"""A delete of a live session in a healthy cell takes effect, but answers 503 while the ID's home has no quorum.

The control leaves the home's coordinator running. Expected (A4; 3767f36): a delete that has ended the session gets 204.
"""

import argparse
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from create_before_cell_repair import start_cell
from local_cluster import Cluster, create_parser, require_condition, run_scenario, send_request


def check_delete(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    gateway = cluster.start_gateway()
    start_cell(cluster, 1)

    def run_command(*words: str) -> None:
        subprocess.run([cluster.binary, "cell", *words, "--etcd-endpoints", first_endpoint], timeout=30, check=True, capture_output=True)
        time.sleep(1)

    run_command("add", f"1={cluster.endpoints}")
    run_command("drain", "1")  # All sessions run in cell-0.
    streams = [cluster.create_session(f"s{index}", "Hello", 4000) for index in range(20)]
    require_condition(lambda: all(stream.events for stream in streams), 10, "all streams have a token")
    run_command("add", "1")
    if not arguments.control:
        cluster.coordinators[1].kill_process()
    time.sleep(3)
    with ThreadPoolExecutor(len(streams)) as pool:
        statuses = list(pool.map(lambda stream: send_request(gateway.port, "DELETE", f"/v1/sessions/{stream.session_id}")[0], streams))
    time.sleep(1)
    refused_count = sum(status != 204 and stream.outcome == "error session_deleted" for status, stream in zip(statuses, streams))
    if not refused_count and 204 not in statuses:
        return f"no delete took effect: {sorted(set(statuses))}"
    return f"{refused_count} of {len(streams)} deletes took effect without 204: {sorted(set(statuses))}" if refused_count else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_delete)
