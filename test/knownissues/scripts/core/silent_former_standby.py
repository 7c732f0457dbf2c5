"""A running turn whose owner and buddy crash must get `session_lost` while its long-replaced standby is silent.

The standby freezes, and is replaced. 10 s later, owner and buddy crash. The control kills the standby instead.
"""

import argparse
import signal
import time

from local_cluster import Cluster, SetupError, create_parser, require_condition, run_scenario

TIMEOUT = 40


def check_former_standby(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(6, [])
    stream = cluster.create_session("demo", "hello", 4000)
    require_condition(lambda: len(stream.events) > 40, 10, "the stream has 40 tokens")
    former_standby = cluster.get_status("demo")["standby"]
    cluster.nodes[former_standby].send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
    time.sleep(10)
    status = cluster.get_status("demo")
    if status["standby"] in (None, former_standby) or status["complete_copies"] != 3:
        raise SetupError(f"the standby was not replaced: {status}")
    for name in (status["owner"], *status["buddies"]):
        cluster.nodes[name].send_signal(signal.SIGSTOP)  # Neither may take over from the other.
    for name in (status["owner"], *status["buddies"]):
        cluster.nodes[name].send_signal(signal.SIGKILL)
    crashed_at = time.monotonic()
    while time.monotonic() - crashed_at < TIMEOUT and (status := cluster.get_status("demo")).get("state") != "failed":
        time.sleep(0.2)
    delay = time.monotonic() - crashed_at
    summary = f"the stream ended with {stream.outcome!r}; status after {delay:.1f} s: {status}"
    print(summary)
    return summary if delay > 10 else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_former_standby)
