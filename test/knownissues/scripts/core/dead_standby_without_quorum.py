"""Without etcd's quorum, a crashed standby makes sessions with a healthy owner and buddy unavailable.

The control leaves the standby running.
"""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tandem_cluster import Cluster, SetupError, run_scenario


def check_dead_standby(cluster: Cluster, is_control: bool) -> str:
    cluster.start_members(4, coordinator_count=3)
    gateway = cluster.gateways[0]
    session_ids = [f"session-{index}" for index in range(40)]
    for session_id in session_ids:
        if not gateway.send_request("POST", "/v1/sessions", {"id": session_id, "model": "fake", "prompt": session_id, "max_tokens": 2}).is_done():
            raise SetupError(f"the create of {session_id} failed")
    time.sleep(1)
    standbys = {session_id: gateway.get_status(session_id)["standby"] for session_id in session_ids}
    standby = Counter(standbys.values()).most_common(1)[0][0]
    affected_ids = [session_id for session_id in session_ids if standbys[session_id] == standby]
    for coordinator in cluster.coordinators[:2]:
        coordinator.send_signal(signal.SIGKILL)
    if not is_control:
        cluster.nodes[standby].kill_process()
    time.sleep(1)

    def use_session(session_id: str) -> list[str]:
        replay = gateway.send_request("GET", f"/v1/sessions/{session_id}/events")
        turn = gateway.send_request("POST", f"/v1/sessions/{session_id}/turns", {"after": 3, "input": "next", "max_tokens": 2})
        return [f"replay {replay.describe_outcome()}", f"turn {turn.describe_outcome()}"]

    with ThreadPoolExecutor(len(affected_ids)) as pool:
        outcomes = Counter(outcome for pair in pool.map(use_session, affected_ids) for outcome in pair)
    print(dict(outcomes))
    has_failure = any("done:length" not in outcome for outcome in outcomes)
    return f"{len(affected_ids)} sessions with a healthy owner and buddy: {dict(outcomes)}" if has_failure else ""


if __name__ == "__main__":
    run_scenario(check_dead_standby)
