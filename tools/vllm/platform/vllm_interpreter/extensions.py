"""A vLLM plugin that adds --load-format random and two collectives, and shortens slow interpreted kernels."""

import ctypes
import functools
import zlib
from typing import Any

import torch
from vllm.config import ModelConfig
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.model_executor.model_loader import register_model_loader
from vllm.model_executor.model_loader.dummy_loader import DummyModelLoader
from vllm.v1.worker import mamba_utils
from vllm.v1.worker.utils import KVBlockZeroer


class RandomLoader(DummyModelLoader):
    """Uses weights of unit gain. Those of --load-format dummy are at most 0.001."""

    def load_weights(self, model: torch.nn.Module, model_config: ModelConfig) -> None:
        for name, parameter in model.named_parameters():
            if not parameter.is_floating_point():
                continue
            if "norm" in name or "scale" in name:
                parameter.data.fill_(1)
            else:
                generator = torch.Generator().manual_seed(zlib.crc32(name.encode()))
                parameter.data.copy_(torch.randn(parameter.shape, generator=generator) * parameter.shape[-1] ** -0.5)


def zero_blocks(zeroer: Any, block_ids: list[int]) -> None:
    """Replace a kernel that runs one interpreted program for each 4 KiB. Its strides and sizes count 4-byte words."""
    if zeroer._meta is not None:
        for address, stride, size in zip(*(column.tolist() for column in zeroer._meta[:3]), strict=True):
            for block_id in block_ids:
                ctypes.memset(address + 4 * block_id * stride, 0, 4 * size)


def gather_rows(communicator: Any, rows: Any, dim: int = 0, sizes: list[int] | None = None) -> Any:
    """Implement all_gatherv, which data-parallel experts need. rows is a tensor or a list of tensors."""
    if isinstance(rows, list):
        return [gather_rows(communicator, item, dim, sizes) for item in rows]
    parts: list[Any] = [None] * communicator.world_size
    torch.distributed.all_gather_object(parts, rows.clone(), group=communicator.cpu_group)
    return torch.cat(parts, dim)


def reduce_rows(communicator: Any, rows: torch.Tensor, dim: int = -1, sizes: list[int] | None = None) -> Any:
    """Implement reduce_scatterv."""
    total = rows.clone()
    torch.distributed.all_reduce(total, group=communicator.cpu_group)
    parts = total.split(sizes, dim) if sizes else total.chunk(communicator.world_size, dim)
    return parts[communicator.rank_in_group].contiguous()


@functools.cache
def register_extensions() -> None:
    communicator: Any = CpuCommunicator
    zeroer: Any = KVBlockZeroer
    communicator.all_gatherv, communicator.reduce_scatterv = gather_rows, reduce_rows
    zeroer.zero_block_ids = zero_blocks
    # The kernels that copy recurrent state run one interpreted program for each tile.
    mamba_utils._TEMPORAL_TILES = 1
    register_model_loader("random")(RandomLoader)
