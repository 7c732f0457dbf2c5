"""The engine's side of Tandem's engine protocol, which engine/remote/README.md specifies."""

import mmap
import queue
import socket
import struct
import threading
import time
from collections.abc import Iterator
from typing import Any

import cbor2

type Message = dict[str, Any]

SOCKET_DESCRIPTOR = 3
STAGING_DESCRIPTOR = 4
HEARTBEAT_TIMEOUT_MS = 1000


def encode_tokens(tokens: list[int]) -> bytes:
    return struct.pack(f"<{len(tokens)}I", *tokens)


def decode_tokens(encoded: bytes) -> list[int]:
    return list(struct.unpack(f"<{len(encoded) // 4}I", encoded))


class Node:
    """The connection to the node. Any thread may send, and one thread may copy blocks."""

    def __init__(self, block_size: int) -> None:
        self._block_size = block_size
        self._socket = socket.socket(fileno=SOCKET_DESCRIPTOR)
        self._staging = mmap.mmap(STAGING_DESCRIPTOR, 0)
        self._send_lock = threading.Lock()
        self._copy_replies: queue.Queue[Message] = queue.Queue()

    def send_message(self, message_type: str, **fields: object) -> None:
        body = cbor2.dumps({"type": message_type, **fields})
        with self._send_lock:
            self._socket.sendall(struct.pack("<I", len(body)) + body)

    def send_hello(self, info: Message) -> None:
        self.send_message("hello", version=1, heartbeat_timeout_ms=HEARTBEAT_TIMEOUT_MS, info=info)
        threading.Thread(target=self._send_heartbeats, daemon=True).start()

    def _send_heartbeats(self) -> None:
        while True:
            self.send_message("heartbeat")
            time.sleep(HEARTBEAT_TIMEOUT_MS / 1000 / 10)

    def receive_requests(self) -> Iterator[Message]:
        """Yield messages until the socket closes. Copies complete only during the iteration."""
        reader = self._socket.makefile("rb")
        while header := reader.read(4):
            message = cbor2.loads(reader.read(int.from_bytes(header, "little")))
            if message["type"] in ("read_done", "write_done"):
                self._copy_replies.put(message)
            else:
                yield message

    def read_blocks(self, sequence_id: int, block_count: int) -> bytearray:
        """Return the first block_count blocks of a sequence."""
        blocks = bytearray()
        max_count = len(self._staging) // self._block_size
        for index in range(0, block_count, max_count):
            count = min(max_count, block_count - index)
            self.send_message("read", id=sequence_id, block_index=index, block_count=count, offset=0)
            self._copy_replies.get()
            blocks += memoryview(self._staging)[: count * self._block_size]
        return blocks

    def write_block(self, sequence_id: int, block: bytes) -> None:
        self._staging[: self._block_size] = block
        self.send_message("write", id=sequence_id, block_count=1, offset=0)
        self._copy_replies.get()
