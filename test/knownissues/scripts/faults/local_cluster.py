"""Starts Tandem's members as separate processes on loopback, and records session streams."""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import http.client
import io
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
_allocated_ports: set[int] = set()
# One thread reads all streams. Hundreds of threads would contend for the interpreter's lock, which
# delays the scenario by minutes and adds pauses that the cluster did not cause.
_event_loop = asyncio.new_event_loop()
threading.Thread(target=_event_loop.run_forever, daemon=True).start()


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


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


def wait_until(condition: Callable[[], object], timeout: float, interval: float = 0.05) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval)
    return False


def require_condition(condition: Callable[[], object], timeout: float, description: str) -> None:
    if not wait_until(condition, timeout):
        raise SetupError(f"timeout of {timeout} s expired: {description}")


def send_request(
    port: int, method: str, path: str, body: Json | None = None, timeout: float = 10, key: str = ""
) -> tuple[int, Any]:
    """Return the status and the decoded body. Status 0 is a connection error or a timeout."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        headers = {"Authorization": f"Bearer {key}"} if key else {}
        connection.request(method, path, json.dumps(body) if body is not None else None, headers)
        response = connection.getresponse()
        text = response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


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

    def start_members(self, node_count: int, flags: Sequence[str], coordinator_count: int = 1, rack_count: int = 1000) -> None:
        self.start_coordinators(coordinator_count)
        for index in range(node_count):
            self.start_node(index, flags, rack_count)
        self.start_gateway()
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


async def read_chunks(reader: asyncio.StreamReader) -> AsyncIterator[bytes]:
    """Decode a body with chunked transfer coding."""
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]


class Stream:
    """Reads one event stream in the background. outcome is empty until the stream has ended."""

    def __init__(self, session_id: str, port: int, method: str, path: str, body: Json | None = None, key: str = "") -> None:
        self.session_id = session_id
        self.http_status = 0
        self.outcome = ""
        self.last_event_id = 0
        self.events: list[bytes] = []
        self.started_at = time.monotonic()
        self.first_token_at = 0.0
        self.last_token_at = 0.0
        self.ended_at = 0.0
        self._longest_pause = 0.0
        self._request = asyncio.run_coroutine_threadsafe(self._run_request(port, method, path, body, key), _event_loop)

    def get_current_pause(self) -> float:
        return time.monotonic() - self.last_token_at if self.events and not self.outcome else 0.0

    def get_longest_pause(self) -> float:
        """Return the longest time after a token without a further event, including a pause that has not ended."""
        return max(self._longest_pause, self.get_current_pause())

    def reset_longest_pause(self) -> None:
        self._longest_pause = 0.0

    async def _run_request(self, port: int, method: str, path: str, body: Json | None, key: str) -> None:
        content = json.dumps(body) if body else ""
        authorization = f"Authorization: Bearer {key}\r\n" if key else ""
        request = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n{authorization}Content-Length: {len(content)}\r\n\r\n{content}"
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(writer):
                writer.write(request.encode())
                outcome = await self._read_response(reader)
        except (OSError, EOFError) as error:
            outcome = f"connection error: {type(error).__name__}"
        except (ValueError, KeyError) as error:
            outcome = f"malformed response: {error!r}"
        self.ended_at = time.monotonic()
        self._longest_pause = self.get_longest_pause()
        self.outcome = outcome

    async def _read_response(self, reader: asyncio.StreamReader) -> str:
        head = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
        self.http_status = int(head.readline().split()[1])
        if self.http_status != 200:
            text = await reader.readexactly(int(http.client.parse_headers(head).get("Content-Length", 0)))
            return f"{self.http_status} {json.loads(text)['error']['code'] if text else ''}"
        pending = b""
        async for chunk in read_chunks(reader):
            *events, pending = (pending + chunk).replace(b": keep-alive\n", b"").split(b"\n\n")
            now = time.monotonic()
            for event in map(bytes.lstrip, events):
                if event.startswith(b"id: "):
                    id_line, type_line, data_line = event.split(b"\n", 2)
                    event_id = int(id_line[4:])
                    if self.last_event_id and event_id != self.last_event_id + 1:
                        return f"event ID {event_id} after {self.last_event_id}"
                    self.last_event_id = event_id
                    if type_line == b"event: done":
                        return "done " + str(json.loads(data_line[6:])["finish_reason"])
                    if self.events:
                        self._longest_pause = max(self._longest_pause, now - self.last_token_at)
                    self.first_token_at = self.first_token_at or now
                    self.last_token_at = now
                    self.events.append(data_line[6:])
                elif b"event: error" in event:
                    return "error " + str(json.loads(event.split(b"data: ", 1)[1])["error"]["code"])
        return "end of stream without done or error"


def summarize_streams(streams: Sequence[Stream]) -> str:
    outcomes = Counter(stream.outcome or "open" for stream in streams)
    pauses = [stream.get_longest_pause() for stream in streams]
    return f"{dict(outcomes)}; longest pause {max(pauses, default=0):.2f} s; {sum(pause > 3 for pause in pauses)} paused over 3 s"


def build_prompt(label: str, token_count: int) -> str:
    """Return a prompt of token_count fake tokens that shares no block with that of another label."""
    return (label + " ").ljust(4 * token_count, "x")


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath, help="path of the tandem binary")
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--log-directory", type=Path, help="copy the members' logs to this directory")
    return parser


def run_scenario(parser: argparse.ArgumentParser, scenario: Callable[[Cluster, argparse.Namespace], str]) -> None:
    """Run scenario, which returns a description of the violation or an empty string, and exit."""
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="tandem-", dir="/dev/shm" if os.path.isdir("/dev/shm") else None))
    cluster = Cluster(arguments.binary, directory)
    try:
        violation = scenario(cluster, arguments)
        verdict, exit_code = (f"BUG: {violation}", 1) if violation else ("PASS", 0)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_code = f"SETUP FAILED: {error}", 2
    finally:
        for member in cluster.list_members():
            member.process.kill()
        for member in cluster.list_members():
            member.process.wait()
        if arguments.log_directory:
            arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, arguments.log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
