"""Once a cluster has had a second cell, upgraded nodes refuse every create of a gateway of 6a90e0b.

The cluster adds and removes cell 1, is rolled back, and is upgraded again in the documented order.
The control never adds the cell.

Expected: creates succeed at each step.
"""

import argparse
import os
import signal
import subprocess
import time
from collections.abc import Sequence

from create_before_cell_repair import start_cell
from local_cluster import Cluster, Member, SetupError, create_parser, require_condition, run_scenario, send_request


def replace_binary(members: Sequence[Member], binary: str) -> None:
    for member in members:
        member.send_signal(signal.SIGTERM)
        member.process.wait(30)
        member.command[0] = binary
        member.start_process()
        require_condition(member.is_ready, 20, f"{member.name} is ready")


def check_upgrade(cluster: Cluster, arguments: argparse.Namespace) -> str:
    flags = ["--block-size", "1024"]
    cluster.start_members(3, flags)
    first_endpoint, gateway = cluster.endpoints, cluster.gateways[0]
    coordinators, nodes = list(cluster.coordinators), list(cluster.nodes.values())
    if not arguments.control:
        start_cell(cluster, 1)
        for words in (["add", f"1={cluster.endpoints}"], ["remove", "1"]):
            subprocess.run([cluster.binary, "cell", *words, "--etcd-endpoints", first_endpoint], check=True, capture_output=True, timeout=30)

    def create_session() -> tuple[int, object]:
        time.sleep(1)
        return send_request(gateway.port, "POST", "/v1/sessions", {"model": "fake", "prompt": "Hello", "max_tokens": 1}, timeout=20)

    replace_binary([*coordinators, *nodes, gateway], arguments.previous_binary)
    if create_session()[0] != 200:
        raise SetupError("a create failed after the rollback")
    replace_binary([*coordinators, *nodes], arguments.binary)
    start_time = time.monotonic()
    status, body = create_session()
    duration = time.monotonic() - start_time - 1
    replace_binary([gateway], arguments.binary)
    print(f"create through the upgraded gateway: {create_session()[0]}")
    return "" if status == 200 else f"create through the gateway of 6a90e0b: {status} after {duration:.1f} s: {body}"


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--previous-binary", type=os.path.abspath, default=os.environ.get("TANDEM_RELEASE_PATH"))
    run_scenario(parser, check_upgrade)
