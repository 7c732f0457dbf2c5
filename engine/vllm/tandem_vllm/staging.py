"""Copies between the KV cache and the staging memory. This module needs PyTorch, but not vLLM."""

import math
import os
from dataclasses import dataclass

import torch

# The staging memory is divided into windows. Each carries one transfer at a time.
WINDOW_COUNT = 8


@dataclass(frozen=True)
class StagingLayout:
    """A block is an array of bytes with the shape [rank_count, layer_count, page_size]."""

    path: str
    rank_count: int
    layer_count: int
    page_size: int

    @property
    def block_size(self) -> int:
        return self.rank_count * self.layer_count * self.page_size

    def count_blocks_per_window(self) -> int:
        size, minimum = os.path.getsize(self.path), WINDOW_COUNT * self.block_size
        if size < minimum:
            raise ValueError(f"the node's --engine-staging-size is {size} bytes, expected at least {minimum}")
        return size // minimum

    def map_windows(self, rank: int, device: torch.device) -> torch.Tensor:
        """Return the part of rank, with the shape [window, block, layer, byte]."""
        shape = (WINDOW_COUNT, self.count_blocks_per_window(), self.rank_count, self.layer_count, self.page_size)
        memory = torch.from_file(self.path, shared=True, size=math.prod(shape), dtype=torch.uint8, device="cpu")
        # PyTorch can pin existing memory only for CUDA and ROCm.
        if device.type == "cuda":
            torch.cuda.check_error(torch.cuda.cudart().cudaHostRegister(memory.data_ptr(), memory.nbytes, 0))
        return memory.view(shape)[:, :, rank]


def view_pages(cache: torch.Tensor, block_count: int, page_size: int) -> torch.Tensor:
    """Return a layer's cache as bytes with the shape [block_count, page_size], in memory order."""
    inner_dimensions = sorted(range(1, cache.dim()), key=cache.stride, reverse=True)
    try:
        return cache.permute(0, *inner_dimensions).view(block_count, page_size // cache.itemsize).view(torch.uint8)
    except RuntimeError as error:
        raise ValueError(
            f"a KV cache with shape {tuple(cache.shape)} and strides {cache.stride()} does not consist of "
            f"{block_count} contiguous pages of {page_size} bytes; choose another --attention-backend"
        ) from error


class WindowCopier:
    """Copies blocks through one window, on a stream of its own. Its methods return when the copy is complete."""

    def __init__(self, layers: list[torch.Tensor], window: torch.Tensor) -> None:
        # Indexing kernels move one element at a time, so wide elements are faster.
        self._layers = [layer.view(torch.int64) for layer in layers]
        self._window = window.view(torch.int64)
        self._device = layers[0].device
        self._device_module = torch.get_device_module(self._device)
        self._stream = self._device_module.Stream()
        # An accelerator gathers pages here, so that whole blocks cross the bus. On a CPU, it is the window itself.
        self._buffer = self._window.to(self._device)

    @torch.inference_mode()
    def import_blocks(self, block_ids: list[int]) -> None:
        with self._device_module.stream(self._stream):
            indexes = torch.tensor(block_ids, device=self._device)
            self._transfer_blocks(self._buffer, self._window, len(block_ids))
            for layer, pages in zip(self._layers, self._buffer[: len(block_ids)].unbind(1), strict=True):
                layer.index_copy_(0, indexes, pages)
            self._wait_for_stream()

    @torch.inference_mode()
    def export_blocks(self, block_ids: list[int]) -> None:
        with self._device_module.stream(self._stream):
            indexes = torch.tensor(block_ids, device=self._device)
            for layer, pages in zip(self._layers, self._buffer[: len(block_ids)].unbind(1), strict=True):
                torch.index_select(layer, 0, indexes, out=pages)
            self._transfer_blocks(self._window, self._buffer, len(block_ids))
            self._wait_for_stream()

    def _transfer_blocks(self, destination: torch.Tensor, source: torch.Tensor, block_count: int) -> None:
        if destination is not source:
            # With several ranks, only one block's part of the window is contiguous.
            for index in range(block_count):
                destination[index].copy_(source[index], non_blocking=True)

    def _wait_for_stream(self) -> None:
        if self._device.type != "cpu":
            self._stream.synchronize()
