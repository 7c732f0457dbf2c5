"""A gateway that starts after the crash of nodes of the previous release must report session_lost within 10 s.

Owner, buddy and gateway of a running turn crash, and the gateway restarts 7 s later. The nodes run TANDEM_RELEASE_PATH.
In the control they run the binary under test.
"""

import argparse
import os
import signal
import time

from local_cluster import Cluster, create_parser, require_condition, run_scenario


def check_lost_session(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(1)
    gateway = cluster.start_gateway()
    cluster.binary = arguments.binary if arguments.control else os.environ["TANDEM_RELEASE_PATH"]
    for index in range(5):
        cluster.start_node(index, [])
    cluster.wait_until_ready()
    time.sleep(1)
    stream = cluster.create_session("demo", "hello", 4000)
    require_condition(lambda: len(stream.events) > 40, 10, "the stream has 40 tokens")
    status = cluster.get_status("demo")
    members = [gateway, *(cluster.nodes[name] for name in (status["owner"], *status["buddies"]))]
    for member in members:
        member.send_signal(signal.SIGSTOP)  # Neither node may take over from the other.
    for member in members:
        member.kill_process()
    time.sleep(7)
    gateway.start_process()
    require_condition(gateway.is_ready, 10, "the gateway is ready")
    started_at = time.monotonic()
    while time.monotonic() - started_at < 20 and (status := cluster.get_status("demo")).get("state") != "failed":
        time.sleep(0.2)
    delay = time.monotonic() - started_at
    summary = f"status {delay:.1f} s after the gateway's start: {status}"
    print(summary)
    return summary if delay > 10 else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    run_scenario(parser, check_lost_session)
