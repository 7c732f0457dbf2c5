"""Starts Tandem's members as separate processes on loopback."""

import json
import random
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from .client import Json, send_request
from .stream import Stream
from .waiting import SetupError, require_condition

_allocated_ports: set[int] = set()


def allocate_port() -> int:
    """Return a free port below the ephemeral range, so that it stays free while a member restarts."""
    for port in random.sample(range(26000, 27000), 1000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _allocated_ports:
            _allocated_ports.add(port)
            return port
    raise SetupError("no free port in 26000-26999")


class Member:
    def __init__(self, name: str, command: list[str], directory: Path, port: int = 0) -> None:
        self.name = name
        self.port = port
        self.admin_port = allocate_port()
        self.command = [*command, "--name", name, "--admin-listen", f"127.0.0.1:{self.admin_port}"]
        self.log_path = directory / f"{name}.log"
        self.start_process()

    def start_process(self, *extra_flags: str) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen([*self.command, *extra_flags], stdout=log, stderr=log, stdin=subprocess.DEVNULL)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def send_signal(self, number: signal.Signals) -> None:
        self.process.send_signal(number)

    def is_running(self) -> bool:
        return self.process.poll() is None

    def has_exited(self) -> bool:
        return not self.is_running()

    def is_ready(self) -> bool:
        return self.is_running() and send_request(self.admin_port, "GET", "/readyz", timeout=2)[0] == 200

    def read_metric(self, name: str) -> float:
        """Return the sum of all series of the metric name."""
        _, text = send_request(self.admin_port, "GET", "/metrics", timeout=2)
        return sum(float(line.split()[-1]) for line in str(text).splitlines() if line.startswith((name + " ", name + "{")))

    def read_log(self) -> list[Json]:
        lines = self.log_path.read_text().splitlines()
        return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.coordinators: list[Member] = []
        self.gateways: list[Member] = []
        self.nodes: dict[str, Member] = {}
        self.endpoints = ""

    def start_coordinators(self, count: int) -> None:
        peers = {f"coordinator-{index}": f"127.0.0.1:{allocate_port()}" for index in range(count)}
        initial_cluster = ",".join(f"{name}={address}" for name, address in peers.items())
        for name, address in peers.items():
            port = allocate_port()
            command = [self.binary, "coordinator", "--data-dir", str(self.directory / name), "--peer-listen", address]
            command += ["--initial-cluster", initial_cluster, "--listen", f"127.0.0.1:{port}"]
            self.coordinators.append(Member(name, command, self.directory, port))
        self.endpoints = ",".join(f"127.0.0.1:{member.port}" for member in self.coordinators)
        self.wait_until_ready()

    def start_node(self, index: int, flags: Sequence[str], rack_count: int = 1000) -> Member:
        command = [self.binary, "node", "--etcd-endpoints", self.endpoints, "--rack", f"rack-{index % rack_count}"]
        node = Member(f"node-{index}", [*command, "--memory", "1GiB", *flags], self.directory)
        self.nodes[node.name] = node
        return node

    def start_gateway(self, flags: Sequence[str] = ()) -> Member:
        port = allocate_port()
        command = [self.binary, "gateway", "--etcd-endpoints", self.endpoints, "--http-listen", f"127.0.0.1:{port}", *flags]
        self.gateways.append(Member(f"gateway-{len(self.gateways)}", command, self.directory, port))
        return self.gateways[-1]

    def start_members(self, node_count: int, flags: Sequence[str], coordinator_count: int = 1, rack_count: int = 1000,
                      gateway_count: int = 1, gateway_flags: Sequence[str] = ()) -> None:
        self.start_coordinators(coordinator_count)
        for index in range(node_count):
            self.start_node(index, flags, rack_count)
        for _ in range(gateway_count):
            self.start_gateway(gateway_flags)
        self.wait_until_ready()
        time.sleep(1)

    def list_members(self) -> list[Member]:
        return [*self.gateways, *self.nodes.values(), *self.coordinators]

    def wait_until_ready(self) -> None:
        require_condition(lambda: all(member.is_ready() for member in self.list_members()), 30, "all members are ready")

    def get_status(self, session_id: str, gateway_index: int = 0) -> Json:
        code, body = send_request(self.gateways[gateway_index].port, "GET", f"/v1/sessions/{session_id}")
        return body if isinstance(body, dict) else {"error": {"code": code, "message": body}}

    def create_session(
        self, session_id: str, prompt: str, max_tokens: int, model: str = "fake", gateway_index: int = 0, key: str = ""
    ) -> Stream:
        body = {"id": session_id, "model": model, "prompt": prompt, "max_tokens": max_tokens}
        return Stream(session_id, self.gateways[gateway_index].port, "POST", "/v1/sessions", body, key)

    def sum_node_metric(self, name: str) -> float:
        return sum(node.read_metric(name) for node in self.nodes.values() if node.is_running())
