"""After 'tandem forget' of silent nodes, a gateway that starts later ends their sessions for good.

A running turn's three voters are frozen until status shows them as gone. The operator forgets them,
a gateway starts and is asked for the session, and the nodes return. The control omits 'tandem forget'.

Expected (docs/guarantees.md, 5; 'tandem forget --help'): session_unavailable, and the session continues.
"""

import argparse
import signal
import subprocess
import time

from local_cluster import Cluster, create_parser, require_condition, run_scenario


def check_forget(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(5, ["--block-size", "1024"])
    stream = cluster.create_session("s", "Hello", 10000)
    require_condition(lambda: stream.events and cluster.get_status("s").get("standby"), 10, "the session has a standby")
    status = cluster.get_status("s")
    silent = [cluster.nodes[name] for name in (status["owner"], *status["buddies"], status["standby"])]
    for node in silent:
        node.send_signal(signal.SIGSTOP)
    time.sleep(8)
    if not arguments.control:
        for node in silent:
            subprocess.run([cluster.binary, "forget", node.name, "--etcd-endpoints", cluster.endpoints], check=True, timeout=10)
    gateway = cluster.start_gateway()
    require_condition(gateway.is_ready, 10, "the second gateway is ready")
    time.sleep(6)
    print("during the freeze:", cluster.get_status("s", gateway_index=1))
    for node in silent:
        node.send_signal(signal.SIGCONT)
    time.sleep(3)
    status = cluster.get_status("s")
    return "" if status.get("state") == "generating" else f"after the nodes' return, the session's status is {status}"


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_forget)
