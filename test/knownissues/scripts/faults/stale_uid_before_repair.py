"""Between a cell's restore and its repair, a request with the UID of a deleted session gets a retryable 503.

The ID is in use again. The control runs 'tandem cell repair' before the requests.

Expected (docs/api.md, Requests): such a request gets 404 once its session is gone. All cells have a quorum.
"""

import argparse
import http.client
import json
import shutil
import subprocess
import time

from create_before_cell_repair import start_cell
from local_cluster import Cluster, SetupError, create_parser, run_scenario, send_request


def check_stale_uid(cluster: Cluster, arguments: argparse.Namespace) -> str:
    start_cell(cluster, 0)
    first_endpoint = cluster.endpoints
    gateway = cluster.start_gateway()
    start_cell(cluster, 1)
    time.sleep(1)

    def run_command(*words: str) -> None:
        subprocess.run([cluster.binary, "cell", *words, "--etcd-endpoints", first_endpoint], capture_output=True, timeout=30, check=True)

    def create_session(session_id: str) -> str:
        connection = http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=10)
        connection.request("POST", "/v1/sessions", json.dumps({"id": session_id, "model": "fake", "prompt": "Hello", "max_tokens": 1}))
        response = connection.getresponse()
        text = response.read()
        connection.close()
        if response.status != 200:
            raise SetupError(f"the create of {session_id} returned {response.status}: {text!r}")
        return response.getheader("Tandem-Session-Uid", "")

    run_command("add", f"1={cluster.endpoints}")
    emptied = cluster.coordinators[1]
    emptied.kill_process()
    shutil.rmtree(cluster.directory / emptied.name)
    emptied.start_process()
    time.sleep(4)
    cluster.wait_until_ready()
    if arguments.control:
        run_command("repair")
    time.sleep(1)
    statuses = []
    for session_id in (f"s{index}" for index in range(6)):
        uid = create_session(session_id)
        send_request(gateway.port, "DELETE", f"/v1/sessions/{session_id}")
        create_session(session_id)
        statuses.append(send_request(gateway.port, "GET", f"/v1/sessions/{session_id}?uid={uid}")[0])
    return "" if set(statuses) == {404} else f"the requests with a deleted session's UID got {statuses}"


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_stale_uid)
