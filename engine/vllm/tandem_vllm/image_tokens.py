"""The tokens that replace an image's placeholder in the node's context.

The node identifies blocks by tokens alone, so they start with the image's digest. The later ones hold its Placeholder,
so that a takeover needs no image that its restored blocks cover.
"""

import struct
import sys
import zlib
from dataclasses import dataclass
from itertools import cycle, islice
from os.path import commonprefix
from typing import Any

from vllm.exceptions import VLLMValidationError
from vllm.multimodal.inputs import MultiModalKwargsItem
from vllm.v1.serial_utils import MsgpackDecoder, MsgpackEncoder

IMAGE_BIT = 1 << 31
DIGEST_TOKEN_COUNT = 8
# This token and the payload's size follow the digest, unless the placeholder is too short for its payload.
PAYLOAD_MARKER = 0xFFFFFFFF
HEADER_TOKEN_COUNT = DIGEST_TOKEN_COUNT + 2
BYTES_PER_TOKEN = 3


@dataclass
class Placeholder:
    """What vLLM needs of an image whose tokens are in its cache."""

    tokens: list[int]
    # It is None if an embedding replaces each token. It may also cover the next image's first token.
    is_embedding: list[bool] | None
    # The fields from which a model with M-RoPE computes positions.
    position_fields: MultiModalKwargsItem


@dataclass
class PlacedImage:
    digest: str
    offset: int
    placeholder: Placeholder

    @property
    def end(self) -> int:
        return self.offset + len(self.placeholder.tokens)


def encode_placeholder(placeholder: Placeholder) -> bytes:
    encoded: Any = MsgpackEncoder(size_threshold=sys.maxsize).encode(placeholder)[0]
    return zlib.compress(encoded, wbits=-zlib.MAX_WBITS)


def decode_placeholder(payload: bytes) -> Placeholder:
    placeholder: Placeholder = MsgpackDecoder(Placeholder).decode(bytearray(zlib.decompress(payload, -zlib.MAX_WBITS)))
    return placeholder


def list_digest_tokens(digest: str) -> list[int]:
    return [IMAGE_BIT | word for word in struct.unpack(f"<{DIGEST_TOKEN_COUNT}I", bytes.fromhex(digest))]


def create_image_tokens(digest: str, payload: bytes, token_count: int) -> list[int]:
    tokens = list(islice(cycle(list_digest_tokens(digest)), token_count))
    parts = [payload[start : start + BYTES_PER_TOKEN] for start in range(0, len(payload), BYTES_PER_TOKEN)]
    if HEADER_TOKEN_COUNT + len(parts) <= token_count:
        words = [PAYLOAD_MARKER, len(payload), *(int.from_bytes(part, "little") for part in parts)]
        tokens[DIGEST_TOKEN_COUNT : DIGEST_TOKEN_COUNT + len(words)] = [IMAGE_BIT | word for word in words]
    return tokens


def read_payload(tokens: list[int], offset: int) -> bytes | None:
    """Return the payload of the image whose tokens start at offset, if they have one."""
    start = offset + HEADER_TOKEN_COUNT
    header = tokens[offset:start]
    if len(header) < HEADER_TOKEN_COUNT or min(header) < IMAGE_BIT or header[DIGEST_TOKEN_COUNT] != PAYLOAD_MARKER:
        return None
    size = header[-1] ^ IMAGE_BIT
    words = tokens[start : start + -(-size // BYTES_PER_TOKEN)]
    return b"".join(word.to_bytes(4, "little")[:BYTES_PER_TOKEN] for word in words)[:size]


class DigestIndex:
    def __init__(self, digests: list[str]) -> None:
        self._digests: dict[int, list[str]] = {}
        for digest in digests:
            self._digests.setdefault(list_digest_tokens(digest)[0], []).append(digest)

    def find_digest(self, tokens: list[int], offset: int) -> str:
        """Return the digest of the image whose tokens start at offset. They may be fewer than those of a digest."""
        header = tokens[offset : offset + DIGEST_TOKEN_COUNT]
        if header[0] not in self._digests:
            raise VLLMValidationError(f"the sequence lacks the image whose tokens start at index {offset}")
        return max(self._digests[header[0]], key=lambda digest: len(commonprefix([header, list_digest_tokens(digest)])))
