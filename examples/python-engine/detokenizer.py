"""Conversion of tokens to text."""

import codecs
import re

from transformers import PreTrainedTokenizerBase
from transformers.convert_slow_tokenizer import bytes_to_unicode

MAX_INCOMPLETE_BYTES = 3
BYTE_VALUES = {character: value for value, character in bytes_to_unicode().items()}


class Detokenizer:
    """Its state is the incomplete character that ends the context, so it continues alike after any restore or turn."""

    def __init__(self, tokenizer: PreTrainedTokenizerBase, context: list[int]) -> None:
        self._tokenizer = tokenizer
        self._decoder = codecs.getincrementaldecoder("utf-8")(errors="replace")
        for token in context[-MAX_INCOMPLETE_BYTES:]:
            self.decode_token(token)

    def decode_token(self, token: int) -> str:
        """Return the characters that token completes."""
        return self._decoder.decode(self._get_bytes(token))

    def _get_bytes(self, token: int) -> bytes:
        piece = str(self._tokenizer.convert_ids_to_tokens(token))
        if match := re.fullmatch("<0x([0-9A-F]{2})>", piece):
            return bytes.fromhex(match[1])
        # Some tokenizers drop the leading space of a text, so the token is decoded after a copy of itself.
        single, double = (
            str(self._tokenizer.decode([token] * count, skip_special_tokens=True, clean_up_tokenization_spaces=False))
            for count in (1, 2)
        )
        if "\ufffd" in single and "\ufffd" not in piece:
            return bytes(BYTE_VALUES[character] for character in piece)  # A part of a character, in byte-level BPE.
        return double.removeprefix(single).encode()
