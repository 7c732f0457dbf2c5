"""A causal language model, and its attention cache as blocks."""

import hashlib

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, DynamicCache

TOKENS_PER_BLOCK = 16


class Model:
    def __init__(self, model_path: str) -> None:
        self._network = AutoModelForCausalLM.from_pretrained(model_path, dtype=torch.float32).requires_grad_(False)
        self.tokenizer = AutoTokenizer.from_pretrained(model_path)
        self.end_token = self.tokenizer.eos_token_id
        self.max_context_tokens: int = self._network.config.max_position_embeddings
        cache = DynamicCache()
        self.compute_logits([0] * TOKENS_PER_BLOCK, cache)
        self._block_shape = slice_block(cache, 0).shape
        self.block_size = len(export_block(cache, 0))

    def compute_fingerprint(self) -> str:
        digest = hashlib.sha256(self._network.config.to_json_string().encode())
        for weights in self._network.parameters():
            digest.update(weights.numpy())
        return f"transformers-1/{digest.hexdigest()[:32]}"

    def compute_logits(self, tokens: list[int], cache: DynamicCache) -> torch.Tensor:
        """Append tokens to cache, and return the logits that follow them, in a batch of one."""
        logits: torch.Tensor = self._network(torch.tensor([tokens]), cache=cache, logits_to_keep=1).logits
        return logits[:, -1]

    def import_blocks(self, blocks: bytearray, max_token_count: int) -> DynamicCache:
        cache = DynamicCache()
        if blocks:
            tensors = torch.frombuffer(blocks, dtype=torch.float32).view(-1, *self._block_shape)
            layers = torch.cat(tensors.unbind(), dim=-2)[..., :max_token_count, :]
            for layer_index, (keys, values) in enumerate(layers):
                cache.update(keys, values, layer_index)
        return cache


def slice_block(cache: DynamicCache, block_index: int) -> torch.Tensor:
    """Return a tensor with the dimensions layer, keys or values, batch, head, token and channel."""
    rows = slice(block_index * TOKENS_PER_BLOCK, (block_index + 1) * TOKENS_PER_BLOCK)
    return torch.stack([torch.stack([keys[..., rows, :], values[..., rows, :]]) for keys, values, *_ in cache])


def export_block(cache: DynamicCache, block_index: int) -> bytes:
    return slice_block(cache, block_index).numpy().tobytes()
