"""Without etcd's quorum, a crashed standby makes sessions with a healthy owner and buddy unavailable.

The control leaves the standby running.
"""

import argparse
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, SetupError, Stream, create_parser, run_scenario


def check_dead_standby(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, [], coordinator_count=3)
    session_ids = [f"session-{index}" for index in range(40)]
    for session_id in session_ids:
        if cluster.create_session(session_id, session_id, 2).wait_for_outcome() != "done length":
            raise SetupError(f"the create of {session_id} failed")
    time.sleep(1)
    standbys = {session_id: cluster.get_status(session_id)["standby"] for session_id in session_ids}
    standby = Counter(standbys.values()).most_common(1)[0][0]
    affected_ids = [session_id for session_id in session_ids if standbys[session_id] == standby]
    for coordinator in cluster.coordinators[:2]:
        coordinator.send_signal(signal.SIGKILL)
    if not arguments.control:
        cluster.nodes[standby].kill_process()
    time.sleep(1)

    def use_session(session_id: str) -> list[str]:
        port, path = cluster.gateways[0].port, f"/v1/sessions/{session_id}"
        replay = Stream(session_id, port, "GET", f"{path}/events").wait_for_outcome()
        turn = Stream(session_id, port, "POST", f"{path}/turns", {"after": 3, "input": "next", "max_tokens": 2}).wait_for_outcome()
        return [f"replay {replay}", f"turn {turn}"]

    with ThreadPoolExecutor(len(affected_ids)) as pool:
        outcomes = Counter(outcome for pair in pool.map(use_session, affected_ids) for outcome in pair)
    print(dict(outcomes))
    has_failure = any("done length" not in outcome for outcome in outcomes)
    return f"{len(affected_ids)} sessions with a healthy owner and buddy: {dict(outcomes)}" if has_failure else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_dead_standby)
