"""A coordinator votes with a backup from before its upgrade, copied over its data directory.

The backup of 6a90e0b has no member/stamp, so the copy leaves the current stamp in place.
The copy does not preserve modification times, which would reveal it.
In the control, the backup is taken after the upgrade.

Expected (K2; docs/maintenance.md, Replacing): the coordinator does not vote, and no session ends.
"""

import argparse
import os
import signal
import subprocess
import time

from local_cluster import Cluster, Member, create_parser, require_condition, run_scenario, summarize_streams, wait_until


def stop_member(member: Member) -> None:
    member.send_signal(signal.SIGTERM)
    member.process.wait(20)


def check_copy(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.binary = arguments.binary if arguments.control else arguments.previous_binary
    cluster.start_coordinators(3)
    cluster.binary = arguments.binary
    copied, lagging, current = cluster.coordinators
    data_directory, backup_directory = cluster.directory / copied.name, cluster.directory / "backup"
    for member in cluster.coordinators:
        stop_member(member)
        if member is copied:
            subprocess.run(["cp", "-a", data_directory, backup_directory], check=True)
        member.command[0] = arguments.binary
        member.start_process()
        cluster.wait_until_ready()
    for index in range(3):
        cluster.start_node(index, ["--block-size", "1024"])
    cluster.start_gateway()
    cluster.wait_until_ready()
    stop_member(lagging)
    time.sleep(2)
    streams = [cluster.create_session(f"s{index}", "Hello", 10000) for index in range(12)]
    require_condition(lambda: all(stream.events for stream in streams), 10, "all streams deliver tokens")
    current.kill_process()
    copied.kill_process()
    subprocess.run(["cp", "-r", f"{backup_directory}/.", data_directory], check=True)
    copied.start_process()
    lagging.start_process()
    has_voted = wait_until(copied.is_ready, 6)
    time.sleep(2)
    current.start_process()
    time.sleep(8)
    print(summarize_streams(streams), [member.is_ready() for member in cluster.coordinators])
    if has_voted or any(stream.outcome for stream in streams):
        return f"the copy has voted: {has_voted}; {summarize_streams(streams)}"
    return ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--previous-binary", type=os.path.abspath, default=os.environ.get("TANDEM_RELEASE_PATH"))
    run_scenario(parser, check_copy)
