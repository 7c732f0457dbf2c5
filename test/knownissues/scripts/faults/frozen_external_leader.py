"""The leader of an operator's own etcd is frozen for 8 s, and then revokes registrations that were renewed.

Needs Go. The control has no freeze.

Expected (K5): no registration ends.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from local_cluster import Cluster, allocate_port, create_parser, run_scenario, send_request


class EtcdMember:
    def __init__(self, index: int) -> None:
        self.name = f"etcd-{index}"
        self.port = allocate_port()
        self.peer_port = allocate_port()
        self.peer_url = f"https://127.0.0.1:{self.peer_port}"

    def start_process(self, directory: Path, initial_cluster: str) -> None:
        client_url = f"http://127.0.0.1:{self.port}"
        config = {
            "name": self.name,
            "data-dir": str(directory / self.name),
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            "listen-peer-urls": self.peer_url,
            "initial-advertise-peer-urls": self.peer_url,
            "initial-cluster": initial_cluster,
            "peer-transport-security": {"auto-tls": True},
            "self-signed-cert-validity": 1,
            "enable-grpc-gateway": True,
            "heartbeat-interval": 30,
            "election-timeout": 300,
            "log-outputs": [str(directory / f"{self.name}.log")],
        }
        path = directory / f"{self.name}.json"
        path.write_text(json.dumps(config))
        self.process = subprocess.Popen([directory / "plainetcd", path])

    def is_leader(self) -> bool:
        return "\netcd_server_is_leader 1" in str(send_request(self.port, "GET", "/metrics", timeout=2)[1])


def freeze_leader(cluster: Cluster, leader: EtcdMember) -> str:
    leader.process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    leader.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    ended_count = sum(any(line["msg"].startswith("registration ended") for line in member.read_log()) for member in cluster.list_members())
    return f"{ended_count} registrations ended" if ended_count else ""


@contextlib.contextmanager
def run_external_etcd(cluster: Cluster) -> Iterator[list[EtcdMember]]:
    """Run three etcd members, and nodes and a gateway that use them."""
    subprocess.run(["go", "build", "-o", cluster.directory, "./test/knownissues/plainetcd"], check=True)
    members = [EtcdMember(index) for index in range(3)]
    for member in members:
        member.start_process(cluster.directory, ",".join(f"{other.name}={other.peer_url}" for other in members))
    try:
        cluster.endpoints = ",".join(f"127.0.0.1:{member.port}" for member in members)
        for index in range(6):
            cluster.start_node(index, ["--block-size", "1024"])
        cluster.start_gateway()
        cluster.wait_until_ready()
        time.sleep(1)
        yield members
    finally:
        for member in members:
            member.process.kill()
            member.process.wait()


def check_etcd(cluster: Cluster, arguments: argparse.Namespace) -> str:
    with run_external_etcd(cluster) as members:
        return "" if arguments.control else freeze_leader(cluster, max(members, key=EtcdMember.is_leader))


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_etcd)
