"""The connection to the node. engine/remote/README.md specifies the protocol."""

import queue
import socket
import struct
import threading
import time
from collections.abc import Iterator
from typing import Any, Literal

import cbor2

type Message = dict[str, Any]
type Direction = Literal["read", "write"]

SOCKET_DESCRIPTOR = 3
STAGING_DESCRIPTOR = 4
MAX_TOKENS_PER_BLOCK = 128
HEARTBEAT_TIMEOUT_MS = 1500


def encode_tokens(tokens: list[int]) -> bytes:
    return struct.pack(f"<{len(tokens)}I", *tokens)


def decode_tokens(encoded: bytes) -> list[int]:
    return [token for (token,) in struct.iter_unpack("<I", encoded)]


class Node:
    """One thread receives messages. All other methods are thread-safe."""

    def __init__(self) -> None:
        self._socket = socket.socket(fileno=SOCKET_DESCRIPTOR)
        # A worker that inherited the socket would hide this process's exit from the node.
        self._socket.set_inheritable(False)
        self._send_lock = threading.Lock()
        self._replies_by_offset: dict[int, queue.SimpleQueue[Message]] = {}

    def send_message(self, message_type: str, **fields: object) -> None:
        body = cbor2.dumps(fields | {"type": message_type})
        with self._send_lock:
            self._socket.sendall(len(body).to_bytes(4, "little") + body)

    def send_hello(self, info: Message) -> None:
        self.send_message("hello", version=1, heartbeat_timeout_ms=HEARTBEAT_TIMEOUT_MS, info=info)

    def send_heartbeats(self) -> None:
        while True:
            time.sleep(HEARTBEAT_TIMEOUT_MS / 10_000)
            self.send_message("heartbeat")

    def copy_blocks(self, direction: Direction, sequence_id: int, indexes: range, offset: int) -> None:
        """Have the node copy the blocks at indexes to or from the staging memory at offset, and wait for it."""
        replies = self._replies_by_offset[offset] = queue.SimpleQueue()
        self.send_message(direction, id=sequence_id, block_index=indexes.start, block_count=len(indexes), offset=offset)
        replies.get()

    def receive_requests(self) -> Iterator[Message]:
        """Yield all messages except the replies to copy_blocks, until the socket closes."""
        with self._socket.makefile("rb") as reader:
            while size := int.from_bytes(reader.read(4), "little"):
                message = cbor2.loads(reader.read(size))
                if message["type"] in ("read_done", "write_done"):
                    self._replies_by_offset.pop(message.get("offset", 0)).put(message)
                else:
                    yield message
