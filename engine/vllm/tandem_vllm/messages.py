"""The framing of engine/remote/README.md. The engine's processes use it among themselves too."""

import asyncio
import struct
from typing import Any

import cbor2

type Message = dict[str, Any]

SOCKET_DESCRIPTOR = 3
STAGING_DESCRIPTOR = 4
BLOCK_MEMORY_DESCRIPTOR = 5


def encode_tokens(tokens: list[int]) -> bytes:
    return struct.pack(f"<{len(tokens)}I", *tokens)


def decode_tokens(encoded: bytes) -> list[int]:
    return list(struct.unpack(f"<{len(encoded) // 4}I", encoded))


def encode_message(message_type: str, **fields: object) -> bytes:
    body = cbor2.dumps(fields | {"type": message_type})
    return len(body).to_bytes(4, "little") + body


class Connection:
    """Sends the messages of one iteration of the event loop with one system call."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._frames: list[bytes] = []

    def send_message(self, message_type: str, **fields: object) -> None:
        if not self._frames:
            asyncio.get_running_loop().call_soon(self._flush_frames)
        self._frames.append(encode_message(message_type, **fields))

    def _flush_frames(self) -> None:
        self._writer.write(b"".join(self._frames))
        self._frames.clear()

    async def receive_message(self) -> Message:
        """Raise EOFError or ConnectionError if the peer has exited."""
        size = int.from_bytes(await self._reader.readexactly(4), "little")
        message: Message = cbor2.loads(await self._reader.readexactly(size))
        return message
