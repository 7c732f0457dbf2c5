"""Conversion of vLLM's log probabilities to those of a token message."""

import math
from typing import Any

import xgrammar
from vllm.logprobs import LogprobsOnePosition

from .messages import Message


class LogprobConverter:
    def __init__(self, tokenizer: Any, embedding_count: int) -> None:
        # A tokenizer decodes only to text, which lacks the bytes of a token that ends inside a character.
        vocabulary = xgrammar.TokenizerInfo.from_huggingface(tokenizer, vocab_size=embedding_count)
        self._spellings = dict(enumerate(vocabulary.decoded_vocab))

    def convert_logprobs(self, token: int, candidates: LogprobsOnePosition, top_count: int) -> list[Message]:
        """Return token, and then the top_count likeliest of the tokens that a grammar permits."""
        permitted = [candidate for candidate, entry in candidates.items() if math.isfinite(entry.logprob)]
        likeliest = sorted(permitted, key=lambda candidate: -candidates[candidate].logprob)[:top_count]
        return [
            {"token": candidate, "logprob": candidates[candidate].logprob, "bytes": self._spellings.get(candidate, b"")}
            for candidate in (token, *likeliest)
        ]
