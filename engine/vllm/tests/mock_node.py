"""The node's side of the engine protocol, for tests that choose where a turn stops and resumes."""

import json
import mmap
import socket
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any

import cbor2
from common import ENGINE_COMMAND

from tandem_vllm.node import Message, decode_tokens, encode_tokens

STAGING_SIZE = 32 << 20


@dataclass
class MockSequence:
    prompt: list[int]
    parameters: Message
    # Further fields of the start message.
    start_fields: Message = field(default_factory=dict)
    # The token messages of the turn.
    outputs: list[Message] = field(default_factory=list)
    blocks: list[bytes] = field(default_factory=list)
    id: int = 0
    limit: int = 0
    read_count: int = 0
    is_open: bool = False

    def list_tokens(self) -> list[int]:
        return self.prompt + [output["token"] for output in self.outputs]

    def is_waiting(self) -> bool:
        return len(self.list_tokens()) < self.limit and not (self.outputs and self.outputs[-1].get("finish"))

    def join_text(self) -> str:
        return "".join(output.get("text", "") for output in self.outputs)

    def list_deltas(self, kind: int) -> list[str]:
        return [delta["text"] for output in self.outputs for delta in output.get("deltas", []) if delta["kind"] == kind]


class MockNode:
    def __init__(self, process: subprocess.Popen[bytes], connection: socket.socket, staging: mmap.mmap) -> None:
        self.process = process
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._staging = staging
        self._sequences: list[MockSequence] = []
        self.info: Message = self._receive_message()["info"]

    def _send_message(self, message_type: str, **fields: object) -> None:
        body = cbor2.dumps(fields | {"type": message_type})
        self._connection.sendall(len(body).to_bytes(4, "little") + body)

    def _receive_message(self) -> Message:
        size = int.from_bytes(self._reader.read(4), "little")
        assert size, "the engine has exited"
        message: Message = cbor2.loads(self._reader.read(size))
        return message

    def _handle_message(self, message: Message) -> None:
        sequence = self._sequences[message["id"] - 1]
        match message["type"]:
            case "token":
                assert sequence.is_waiting()
                sequence.outputs.append(message)
            case "closed":
                assert not message["error"]
                sequence.is_open = False
            case "read" | "write" as direction:
                self._staging.seek(message["offset"])
                for index in range(message["block_count"]):
                    if direction == "read":
                        self._staging.write(sequence.blocks[message["block_index"] + index])
                        sequence.read_count += 1
                    else:
                        sequence.blocks.append(self._staging.read(self.info["block_size"]))
                self._send_message(f"{direction}_done", id=sequence.id, offset=message["offset"])

    def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if (message := self._receive_message())["type"] != "heartbeat":
                self._handle_message(message)

    def render_input(self, parameters: Message, messages: list[Message] | None = None, **fields: object) -> Message:
        encoded = {"parameters": json.dumps(parameters).encode(), "messages": json.dumps(messages).encode()}
        self._send_message("render", id=1, model="smollm2", **encoded, **fields)
        while (reply := self._receive_message())["type"] != "rendered":
            assert reply["type"] == "heartbeat"
        return reply | {"tokens": decode_tokens(reply.get("tokens", b""))}

    def create_sequence(self, question: str, **parameters: Any) -> MockSequence:
        return MockSequence(self.render_input(parameters, [{"role": "user", "text": question}])["tokens"], parameters)

    def copy_sequence(self, sequence: MockSequence, output_count: int) -> MockSequence:
        """Return what a buddy would have of sequence after output_count tokens."""
        block_count = (len(sequence.prompt) + output_count) // self.info["tokens_per_block"]
        outputs, blocks = sequence.outputs[:output_count], sequence.blocks[:block_count]
        return replace(sequence, outputs=outputs, blocks=blocks, read_count=0, is_open=False)

    def _start_sequence(self, sequence: MockSequence) -> None:
        self._sequences.append(sequence)
        sequence.id = len(self._sequences)
        sequence.is_open = True
        self._send_message(
            "start",
            id=sequence.id,
            model="smollm2",
            parameters=json.dumps(sequence.parameters).encode(),
            seed=7,
            tokens=encode_tokens(sequence.list_tokens()),
            output_start=len(sequence.prompt),
            block_count=len(sequence.blocks),
            **sequence.start_fields,
        )

    def generate_tokens(self, output_count: int, *sequences: MockSequence) -> None:
        """Run sequences until each has output_count tokens or has ended its turn. They stay open."""
        for sequence in sequences:
            if not sequence.is_open:
                self._start_sequence(sequence)
            sequence.limit = len(sequence.prompt) + output_count
            self._send_message("allow", id=sequence.id, limit=sequence.limit)
        self.wait_until(lambda: not any(sequence.is_waiting() for sequence in sequences))

    def close_sequences(self, *sequences: MockSequence) -> None:
        for sequence in sequences:
            self._send_message("close", id=sequence.id)
        self.wait_until(lambda: not any(sequence.is_open for sequence in sequences))

    def run_sequences(self, output_count: int, *sequences: MockSequence) -> None:
        self.generate_tokens(output_count, *sequences)
        self.close_sequences(*sequences)


@contextmanager
def start_engine(*arguments: str) -> Iterator[MockNode]:
    node_socket, engine_socket = socket.socketpair()
    with node_socket, tempfile.TemporaryFile() as staging:
        staging.truncate(STAGING_SIZE)
        command = ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >&2', "sh", ENGINE_COMMAND, *arguments]
        with engine_socket:
            process = subprocess.Popen(command, stdin=engine_socket.fileno(), stdout=staging)
        try:
            yield MockNode(process, node_socket, mmap.mmap(staging.fileno(), STAGING_SIZE))
        finally:
            process.kill()
            process.wait()
