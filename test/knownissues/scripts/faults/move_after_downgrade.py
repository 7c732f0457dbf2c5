"""A coordinator refuses its latest data after an upgrade, a rollback, a documented move and a second upgrade.

6a90e0b writes a new origin but keeps member/stamp, which the move has invalidated.
In the control, the data directory is not moved.

Expected (D5, D7, K2): data that 6a90e0b has just served opens unchanged.
"""

import argparse
import os
import signal
import subprocess

from local_cluster import Cluster, create_parser, run_scenario, wait_until


def check_upgrade(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(1)
    member = cluster.coordinators[0]
    data_directory, former_directory = cluster.directory / member.name, cluster.directory / "former"

    def restart_coordinator(binary: str, is_moved: bool = False) -> None:
        cluster.wait_until_ready()
        member.send_signal(signal.SIGTERM)
        member.process.wait(20)
        if is_moved:
            data_directory.rename(former_directory)
            subprocess.run(["cp", "-a", former_directory, data_directory], check=True)
            (data_directory / "origin").unlink()
        member.command[0] = binary
        member.start_process()

    restart_coordinator(arguments.previous_binary)
    restart_coordinator(arguments.previous_binary, is_moved=not arguments.control)
    restart_coordinator(arguments.binary)
    wait_until(lambda: member.has_exited() or member.is_ready(), 10)
    return "" if member.is_ready() else member.log_path.read_text().splitlines()[-1]


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--previous-binary", type=os.path.abspath, default=os.environ.get("TANDEM_RELEASE_PATH"))
    run_scenario(parser, check_upgrade)
