"""A starting gateway, and `tandem coordinator snapshot`, must not use a coordinator of another etcd cluster.

The first coordinator is replaced without --initial-cluster. The other two are then paused for 1 s
while a gateway starts; the control does not pause them. With --snapshot, the operator only takes
a snapshot; its control replaces the coordinator correctly.

Expected: a live session never gives 404, and a saved snapshot has the cluster's sessions.
"""

import argparse
import shutil
import signal
import subprocess
import time

from local_cluster import Cluster, create_parser, require_condition, run_scenario, send_request


def check_foreign_coordinator(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(3, ["--block-size", "1024"], coordinator_count=3)
    stream = cluster.create_session("live-session", "Hello", 1)
    require_condition(lambda: stream.outcome, 10, "the turn ends")
    replaced, *intact = cluster.coordinators
    replaced.kill_process()
    shutil.rmtree(cluster.directory / replaced.name)
    if not (arguments.snapshot and arguments.control):
        index = replaced.command.index("--initial-cluster")
        del replaced.command[index : index + 2]
    replaced.start_process()
    cluster.wait_until_ready()
    if arguments.snapshot:
        path = cluster.directory / "backup.db"
        result = subprocess.run([cluster.binary, "coordinator", "snapshot", path, "--etcd-endpoints", cluster.endpoints], capture_output=True, check=False)
        if result.returncode != 0:
            return f"the command failed: {result.stderr!r}"
        return "" if b"live-session" in path.read_bytes() else "the command succeeded, but its snapshot lacks the session"
    for member in [] if arguments.control else intact:
        member.send_signal(signal.SIGSTOP)
    gateway = cluster.start_gateway()
    time.sleep(1)
    for member in intact:
        member.send_signal(signal.SIGCONT)
    resumed_at = time.monotonic()
    wrong_times: list[float] = []
    while (elapsed := time.monotonic() - resumed_at) < 25:
        status, _ = send_request(gateway.port, "GET", "/v1/sessions/live-session")
        if status == 200:
            break
        if status == 404:
            if not wrong_times:
                print("first 404; the gateway is ready:", gateway.is_ready())
            wrong_times.append(elapsed)
        time.sleep(0.2)
    print(f"last status {status} after {elapsed:.1f} s")
    if not wrong_times and status != 200:
        return f"the last status is {status}"
    return f"{len(wrong_times)} answers 404, until {wrong_times[-1]:.1f} s after the pause" if wrong_times else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--snapshot", action="store_true", help="take a snapshot instead of starting a gateway")
    run_scenario(parser, check_foreign_coordinator)
