"""The connection from one of vLLM's processes to the engine's first process."""

import os
import socket
import threading
from collections import deque
from collections.abc import Iterator

import cbor2

from ..messages import Message, encode_message


class Channel:
    """It ends this process when the first process exits. vLLM's scheduler would keep running, and hold the GPU."""

    def __init__(self, socket_name: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.connect(f"\0{socket_name}")
        self._received: deque[Message] = deque()
        self._frames: list[bytes] = []
        threading.Thread(target=self._receive_messages, daemon=True).start()

    def _receive_messages(self) -> None:
        try:
            with self._socket.makefile("rb") as reader:
                while size := int.from_bytes(reader.read(4), "little"):
                    self._received.append(cbor2.loads(reader.read(size)))
        finally:
            os._exit(1)

    def take_messages(self) -> Iterator[Message]:
        while self._received:
            yield self._received.popleft()

    def queue_message(self, message_type: str, **fields: object) -> None:
        self._frames.append(encode_message(message_type, **fields))

    def flush_messages(self) -> None:
        if self._frames:
            self._socket.sendall(b"".join(self._frames))
            self._frames.clear()
