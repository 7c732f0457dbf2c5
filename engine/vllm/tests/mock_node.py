"""The node's side of the engine protocol, for tests that choose where a turn stops and resumes."""

import json
import os
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import IO, Any

import cbor2
from common import ENGINE_COMMAND

from tandem_vllm.layout import Group, compute_restore_interval
from tandem_vllm.messages import Message, decode_tokens, encode_message, encode_tokens

BLOCK_MEMORY_SIZE = 1 << 30
# It divides no page, so copies must be cut at the ends of segments.
SEGMENT_SIZE = 20_000


@dataclass
class MockSequence:
    prompt: list[int]
    parameters: Message
    # Further fields of the start message.
    start_fields: Message = field(default_factory=dict)
    # The token messages of the turn.
    outputs: list[Message] = field(default_factory=list)
    # The objects by the indexes of their group and of themselves.
    objects: dict[tuple[int, int], bytes] = field(default_factory=dict)
    id: int = 0
    limit: int = 0
    # The restore position of the start message, and of each located message.
    restore_positions: list[int] = field(default_factory=list)
    is_open: bool = False
    may_be_refused: bool = False
    error: str = ""

    def list_tokens(self) -> list[int]:
        return self.prompt + [output["token"] for output in self.outputs]

    def is_waiting(self) -> bool:
        has_ended = self.error or (self.outputs and self.outputs[-1].get("finish"))
        return len(self.list_tokens()) < self.limit and not has_ended

    def join_text(self) -> str:
        return "".join(output.get("text", "") for output in self.outputs)

    def list_deltas(self, kind: int) -> list[str]:
        return [delta["text"] for output in self.outputs for delta in output.get("deltas", []) if delta["kind"] == kind]


class MockNode:
    def __init__(
        self, process: subprocess.Popen[bytes], connection: socket.socket, staging: IO[bytes], block_memory: IO[bytes]
    ) -> None:
        self.process = process
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._staging = staging
        self._block_memory = block_memory
        self._offsets: dict[bytes, int] = {}
        self._sequences: list[MockSequence] = []
        # The files by their digests, and the digests that the engine has read.
        self.images: dict[str, bytes] = {}
        self.read_digests: list[str] = []
        self.info: Message = self._receive_message()["info"]
        self.groups = [Group(group["tokens_per_object"], group["window_object_count"]) for group in self.info["groups"]]
        self.restore_interval = compute_restore_interval(self.groups)
        # The replies that are withheld while this is not None.
        self.withheld_replies: list[Message] | None = None

    def _send_message(self, message_type: str, **fields: object) -> None:
        self._connection.sendall(encode_message(message_type, **fields))

    def _receive_message(self) -> Message:
        size = int.from_bytes(self._reader.read(4), "little")
        assert size, "the engine has exited"
        message: Message = cbor2.loads(self._reader.read(size))
        if message["type"] == "read_image":
            self.read_digests.append(message["digest"])
            self._send_message("image", digest=message["digest"], data=self.images[message["digest"]])
            return self._receive_message()
        return message

    def _handle_message(self, message: Message) -> None:
        sequence = self._sequences[message["id"] - 1]
        match message["type"]:
            case "token":
                assert sequence.is_waiting()
                sequence.outputs.append(message)
            case "closed":
                assert not message.get("error") or message.get("is_invalid_input") and sequence.may_be_refused, message
                sequence.error = message.get("error", "")
                sequence.is_open = False
            case "write":
                assert sequence.is_open
                group_index, size = message["group"], self.info["groups"][message["group"]]["object_size"]
                for count in range(message["object_count"]):
                    index = message["object_index"] + count
                    if index and not self.groups[group_index].window_object_count:
                        assert (group_index, index - 1) in sequence.objects
                    content = os.pread(self._staging.fileno(), size, message["offset"] + count * size)
                    sequence.objects.setdefault((group_index, index), content)
                if self.withheld_replies is None:
                    self._send_message("write_done", offset=message["offset"])
                else:
                    self.withheld_replies.append(message)
            case "locate":
                self._send_message("located", id=sequence.id, **self._describe_objects(sequence))

    def release_replies(self) -> None:
        for write in self.withheld_replies or []:
            self._send_message("write_done", offset=write["offset"])
        self.withheld_replies = None

    def _list_indexes(self, position: int) -> list[range]:
        """Return the objects of each group that a restore at position needs."""
        ends = [position // group.tokens_per_object for group in self.groups]
        return [range(end)[-group.window_object_count :] for end, group in zip(ends, self.groups, strict=True)]

    def find_restore_position(self, sequence: MockSequence) -> int:
        last_position = len(sequence.list_tokens()) - any(group.window_object_count for group in self.groups)
        return next(
            position
            for position in reversed(range(0, last_position + 1, self.restore_interval))
            if all(
                (group_index, index) in sequence.objects
                for group_index, indexes in enumerate(self._list_indexes(position))
                for index in indexes
            )
        )

    def _store_segment(self, content: bytes) -> int:
        if content not in self._offsets:
            self._offsets[content] = self._block_memory.seek(64, os.SEEK_CUR)
            self._block_memory.write(content)
        return self._offsets[content]

    def _describe_objects(self, sequence: MockSequence) -> Message:
        """Copy the objects of the last restore point to the block memory."""
        position, objects = self.find_restore_position(sequence), []
        sequence.restore_positions.append(position)
        for group_index, indexes in enumerate(self._list_indexes(position)):
            size = self.info["groups"][group_index]["object_size"]
            segment_size = min(size, SEGMENT_SIZE) if self.groups[group_index].window_object_count else size
            offsets = []
            for index in indexes:
                for start in range(0, size, segment_size):
                    offsets.append(self._store_segment(sequence.objects[group_index, index][start:][:segment_size]))
            packed = struct.pack(f"<{len(offsets)}Q", *offsets)
            objects.append({"first_index": indexes.start, "segment_size": segment_size, "offsets": packed})
        return {"restore_position": position, "objects": objects}

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 600
        while not condition():
            assert time.monotonic() < deadline
            if (message := self._receive_message())["type"] != "heartbeat":
                self._handle_message(message)

    def render_input(self, parameters: Message, messages: list[Message] | None = None, **fields: object) -> Message:
        encoded = {"parameters": json.dumps(parameters).encode(), "messages": json.dumps(messages).encode()}
        self._send_message("render", id=1, model=self.info["models"][0], images=list(self.images), **encoded, **fields)
        while (reply := self._receive_message())["type"] != "rendered":
            assert reply["type"] == "heartbeat"
        return reply | {"tokens": decode_tokens(reply.get("tokens", b""))}

    def create_sequence(self, question: str, **parameters: Any) -> MockSequence:
        return MockSequence(self.render_input(parameters, [{"role": "user", "text": question}])["tokens"], parameters)

    def copy_sequence(self, sequence: MockSequence, output_count: int) -> MockSequence:
        """Return what a buddy would have of sequence after output_count tokens."""
        length = len(sequence.prompt) + output_count
        objects = {
            (group_index, index): content
            for (group_index, index), content in sequence.objects.items()
            if (index + 1) * self.groups[group_index].tokens_per_object <= length
        }
        copies: dict[str, Any] = {
            "outputs": sequence.outputs[:output_count],
            "start_fields": dict(sequence.start_fields),
        }
        return replace(sequence, objects=objects, restore_positions=[], is_open=False, **copies)

    def _start_sequence(self, sequence: MockSequence) -> None:
        self._sequences.append(sequence)
        sequence.id = len(self._sequences)
        sequence.is_open = True
        self._send_message(
            "start",
            id=sequence.id,
            parameters=json.dumps(sequence.parameters).encode(),
            seed=7,
            tokens=encode_tokens(sequence.list_tokens()),
            images=list(self.images),
            output_start=len(sequence.prompt),
            **self._describe_objects(sequence),
            # With a scope of its own, a sequence finds nothing in vLLM's prefix cache.
            **{"model": self.info["models"][0], "cache_scope": str(sequence.id)} | sequence.start_fields,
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
    with node_socket, tempfile.TemporaryFile() as staging, tempfile.TemporaryFile(buffering=0) as block_memory:
        block_memory.truncate(BLOCK_MEMORY_SIZE)
        redirections = f"3<&0 4>&1 5</proc/{os.getpid()}/fd/{block_memory.fileno()} </dev/null >&2"
        command = ["sh", "-c", f'exec "$@" {redirections}', "sh", ENGINE_COMMAND, *arguments]
        with engine_socket:
            process = subprocess.Popen(command, stdin=engine_socket.fileno(), stdout=staging, process_group=0)
        try:
            yield MockNode(process, node_socket, staging, block_memory)
        finally:
            process.kill()
            process.wait()
