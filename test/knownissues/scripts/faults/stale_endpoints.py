"""A node does not start on three healthy coordinators if --etcd-endpoints also lists their three former addresses.

The control lists two former addresses. Expected: both configurations work.
"""

import argparse

from local_cluster import Cluster, allocate_port, create_parser, run_scenario, wait_until


def check_start(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_coordinators(3)
    cluster.endpoints += "".join(f",127.0.0.1:{allocate_port()}" for _ in range(2 if arguments.control else 3))
    nodes = [cluster.start_node(index, []) for index in range(2)]
    if wait_until(lambda: all(node.is_ready() for node in nodes), 10):
        return ""
    return f"the nodes are not ready after 10 s: { {entry.get('error') for entry in nodes[0].read_log()} }"


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_start)
