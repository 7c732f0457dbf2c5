"""Prefill and generation for one open sequence."""

import json
import random

import torch

from detokenizer import Detokenizer
from model import TOKENS_PER_BLOCK, Model, export_block
from protocol import Message, Node, decode_tokens

PREFILL_CHUNK_TOKENS = 64
FINISH_STOP = 1


class Sequence:
    def __init__(self, node: Node, model: Model, start: Message) -> None:
        self.limit: int = start.get("limit", 0)
        self._node = node
        self._model = model
        self._id: int = start["id"]
        self._seed: int = start.get("seed", 0)
        self._parameters: Message = json.loads(start.get("parameters", b"{}"))
        self._tokens = decode_tokens(start["tokens"])
        self._detokenizer = Detokenizer(model.tokenizer, self._tokens)
        self._is_finished = False
        self._block_count: int = start.get("block_count", 0)
        # The last token is always computed, for its logits.
        self._cache = model.import_blocks(node.read_blocks(self._id, self._block_count), len(self._tokens) - 1)
        self._logits = torch.empty(0)

    def has_work(self) -> bool:
        is_prefilling = self._cache.get_seq_length() < len(self._tokens)
        return not self._is_finished and (is_prefilling or len(self._tokens) < self.limit)

    def run_step(self) -> None:
        """Compute a chunk of the tokens that are not cached, and then a new token if that is allowed."""
        cached_count = self._cache.get_seq_length()
        chunk = self._tokens[cached_count : cached_count + PREFILL_CHUNK_TOKENS]
        if chunk:
            self._logits = self._model.compute_logits(chunk, self._cache)
            cached_count += len(chunk)
        while self._block_count < cached_count // TOKENS_PER_BLOCK:
            self._node.write_block(self._id, export_block(self._cache, self._block_count))
            self._block_count += 1
        if cached_count == len(self._tokens) < self.limit:
            self._generate_token()
        else:
            self._node.send_message("progress", id=self._id)

    def _generate_token(self) -> None:
        token = self._sample_token()
        self._tokens.append(token)
        self._is_finished = token == self._model.end_token
        text = self._detokenizer.decode_token(token)
        finish = FINISH_STOP if self._is_finished else 0
        self._node.send_message("token", id=self._id, token=token, text=text, finish=finish)

    def _sample_token(self) -> int:
        temperature = self._parameters.get("temperature", 1.0)
        if temperature == 0:
            return int(self._logits.argmax())
        logits, tokens = self._logits[0].double().sort(descending=True)
        cumulative = ((logits[: self._parameters.get("top_k")] - logits[0]) / temperature).softmax(0).cumsum(0)
        last_index = torch.searchsorted(cumulative[:-1], self._parameters.get("top_p", 1.0))
        # The draw depends only on the seed and the position, so a restore needs no state.
        draw = random.Random(f"{self._seed}/{len(self._tokens)}").random()
        return int(tokens[torch.searchsorted(cumulative, draw * cumulative[last_index])])
