"""If two of five coordinators are replaced at once, one of them exits with 1.

The control replaces them one after the other.

Expected (K1): a coordinator with the same name and an empty directory replaces a stopped one.
"""

import argparse
import shutil

from local_cluster import Cluster, Member, create_parser, require_condition, run_scenario


def wait_for_start(members: list[Member]) -> None:
    require_condition(lambda: all(member.is_ready() or member.has_exited() for member in members), 40, "the replacements have started")


def check_replacement(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(5)
    for first_index in (0, 2, 1, 3) * 3:
        pair = cluster.coordinators[first_index : first_index + 2]
        for group in [pair[:1], pair[1:]] if arguments.control else [pair]:
            for member in group:
                member.kill_process()
                shutil.rmtree(cluster.directory / member.name)
            for member in group:
                member.start_process()
            wait_for_start(group)
            for member in group:
                if member.has_exited():
                    return f"{member.name} exited: ...{member.log_path.read_text().strip()[-60:]}"
    return ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_replacement)
