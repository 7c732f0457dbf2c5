"""After a rolling upgrade of a cluster with many short idle sessions, all next turns are refused.

Four nodes of --previous take 5,600 one-token sessions, of 6,530 that fit, and restart in turn with the binary
under test. The control restarts them with --previous.
"""

import argparse
import os
import signal
import time
from collections import Counter

from local_cluster import Cluster, Stream, create_parser, require_condition, run_scenario, wait_until


def check_upgrade(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.binary = arguments.previous
    cluster.start_members(4, ["--memory=16MiB", "--block-size=1024", "--drain-timeout=15s"])
    sessions: list[Stream] = []

    def have_sessions_ended() -> bool:
        return all(stream.outcome for stream in sessions)

    while all(stream.http_status == 200 for stream in sessions) and len(sessions) < arguments.sessions:
        sessions += [cluster.create_session(f"s{len(sessions) + index}", "hi", 1) for index in range(40)]
        wait_until(have_sessions_ended, 10, 0.005)
    sessions = [stream for stream in sessions if stream.http_status == 200]
    print(f"{len(sessions)} idle sessions")
    exit_codes = []
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGTERM)
        require_condition(node.has_exited, 25, f"{node.name} has exited")
        exit_codes.append(node.process.returncode)
        node.command[0] = arguments.previous if arguments.control else arguments.binary
        node.start_process()
        cluster.wait_until_ready()
        time.sleep(3)
    body = {"after": 2, "input": "Next", "max_tokens": 2}
    turns = []
    for stream in sessions[:: len(sessions) // 40]:
        turns.append(Stream(stream.session_id, cluster.gateways[0].port, "POST", f"/v1/sessions/{stream.session_id}/turns", body))
        time.sleep(0.05)
    wait_until(lambda: all(turn.outcome for turn in turns), 15)
    summary = f"exit codes of the drains: {exit_codes}; next turns: {dict(Counter(turn.outcome for turn in turns))}"
    print(summary)
    return summary if any(exit_codes) or any(turn.outcome != "done length" for turn in turns) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--previous", type=os.path.abspath, default=os.environ.get("TANDEM_RELEASE_PATH"), help="binary of the previous release")
    parser.add_argument("--sessions", type=int, default=5600, help="upper bound of the number of sessions")
    run_scenario(parser, check_upgrade)
