"""Runs in each rank. It copies objects from the node's block memory, and to the staging memory.

An object has the pages of one block: for each shard, those of each layer. Ranks with equal pages form one shard.
"""

import os
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate, pairwise

import numpy as np
from vllm.platforms import current_platform
from vllm.utils.math_utils import cdiv, round_up
from vllm.v1.kv_offload.base import CanonicalKVCaches, DevicePointers, LoadStoreSpec, OffloadingWorker, TransferResult
from vllm.v1.kv_offload.config import OffloadingParallelConfig
from vllm.v1.kv_offload.pointer_utils import iter_pointer_groups

from ..messages import Message
from .copies import Addresses, CpuCopier, DeviceCopier
from .memory import HUGE_PAGE_SIZE, HostMemory


@dataclass
class ImportSource(LoadStoreSpec):
    # The field of a start or located message.
    objects: list[Message]


@dataclass
class ExportDestination(LoadStoreSpec):
    # Each group's slots, in the order of its objects.
    slot_indexes: list[list[int]]


@lru_cache
def split_pages(page_sizes: tuple[int, ...], shard_offset: int, segment_size: int) -> Addresses:
    """Cut a shard's pages at the ends of its object's segments.

    The rows of the result have each piece's page, offset in that page, segment, offset in that segment, and size.
    """
    pieces = []
    for page_index, (start, end) in enumerate(pairwise(accumulate(page_sizes, initial=shard_offset))):
        cuts = [start, *range(round_up(start + 1, segment_size), end, segment_size), end]
        pieces += [(page_index, low - start, *divmod(low, segment_size), high - low) for low, high in pairwise(cuts)]
    return np.array(pieces, np.uint64).T


class NodeWorker(OffloadingWorker):
    """A failed copy raises its exception, which ends the engine."""

    def __init__(
        self,
        settings: Message,
        parallel: OffloadingParallelConfig,
        replica_count: int,
        kv_caches: CanonicalKVCaches,
        slot_counts: list[int],
    ) -> None:
        self._shard_index, replica_index = divmod(parallel.rank % parallel.world_size, replica_count)
        self._is_exporter = replica_index == 0
        self._page_sizes = [tuple(page.page_size_bytes for page in pages) for pages in kv_caches.group_data_refs]
        self.object_sizes = [sum(sizes) * (parallel.world_size // replica_count) for sizes in self._page_sizes]

        # Each data-parallel rank has a region of the staging memory, with a part for each group.
        part_sizes = [size * count for size, count in zip(self.object_sizes, slot_counts, strict=True)]
        region_size = round_up(sum(part_sizes), HUGE_PAGE_SIZE)
        region_offset = region_size * parallel.data_parallel_index
        self.staging_offsets = list(accumulate(part_sizes[:-1], initial=region_offset))
        with open(settings["staging_path"], "r+b") as file:
            file.truncate(max(os.fstat(file.fileno()).st_size, region_size * settings["rank_count"]))
            self._staging = HostMemory(file.fileno(), region_offset, region_size, is_writable=True)
        self._part_addresses = list(accumulate(part_sizes[:-1], initial=self._staging.address))
        is_writable = settings.get("is_block_memory_writable", False)
        with open(settings["block_memory_path"], "r+b" if is_writable else "rb") as file:
            self._block_memory = HostMemory(file.fileno(), 0, os.fstat(file.fileno()).st_size, is_writable)

        self.pins_memory = not current_platform.is_cpu()
        if self.pins_memory:
            self._staging.pin_pages()
            self._block_memory.pin_pages()
        self._imports = DeviceCopier(is_export=False) if self.pins_memory else CpuCopier()
        self._exports = DeviceCopier(is_export=True) if self.pins_memory else CpuCopier()
        self._skipped_results: list[TransferResult] = []

    def _list_copies(self, pages: DevicePointers, segments: list[tuple[Addresses, int]]) -> list[Addresses]:
        """Return the device addresses, host addresses and sizes of a job.

        For each group with blocks, segments has a row of host addresses for each block, and the size of a segment.
        """
        columns = []
        for group, (addresses, segment_size) in zip(iter_pointer_groups(pages, 1), segments, strict=True):
            page_sizes = self._page_sizes[group.group_idx]
            pieces = split_pages(page_sizes, self._shard_index * sum(page_sizes), segment_size)
            page_indexes, page_offsets, segment_indexes, segment_offsets, sizes = pieces
            pointers = pages.ptrs[group.dev_ptr_offset :][: group.n_data_refs * group.group_size]
            device = pointers.reshape(-1, group.group_size).T[:, page_indexes] + page_offsets
            host = addresses[:, segment_indexes] + segment_offsets
            columns.append((device.ravel(), host.ravel(), np.tile(sizes, group.group_size)))
        return [np.concatenate(column) for column in zip(*columns, strict=True)]

    def submit_store(self, job_id: int, device_ptrs: DevicePointers, dst_spec: LoadStoreSpec) -> bool:
        assert isinstance(dst_spec, ExportDestination)
        if not self._is_exporter:
            self._skipped_results.append(TransferResult(job_id, True))
            return True
        segments = [
            (np.array(slots, np.uint64)[:, None] * size + address, size)
            for slots, size, address in zip(dst_spec.slot_indexes, self.object_sizes, self._part_addresses, strict=True)
            if slots
        ]
        device, host, sizes = self._list_copies(device_ptrs, segments)
        self._exports.submit_job(job_id, device, host, sizes)
        return True

    def submit_load(
        self, job_id: int, src_spec: LoadStoreSpec, device_ptrs: DevicePointers, expedited: bool = False
    ) -> bool:
        assert isinstance(src_spec, ImportSource)
        segments = []
        for group in iter_pointer_groups(device_ptrs, 1):
            objects = src_spec.objects[group.group_idx]
            segment_count = cdiv(self.object_sizes[group.group_idx], objects["segment_size"])
            start = device_ptrs.block_indices[group.group_idx] - objects.get("first_index", 0)
            offsets = np.frombuffer(objects["offsets"], "<u8").reshape(-1, segment_count)
            assert 0 <= start <= len(offsets) - group.group_size
            assert offsets.max() < self._block_memory.size
            addresses = offsets[start : start + group.group_size] + self._block_memory.address
            segments.append((addresses, objects["segment_size"]))
        device, host, sizes = self._list_copies(device_ptrs, segments)
        self._imports.submit_job(job_id, host, device, sizes)
        return True

    def get_finished(self) -> list[TransferResult]:
        skipped, self._skipped_results = self._skipped_results, []
        return skipped + self._imports.take_results() + self._exports.take_results()

    def wait(self, job_ids: set[int]) -> None:
        for stream in self._imports.list_streams(job_ids) + self._exports.list_streams(job_ids):
            stream.synchronize()

    def make_compute_wait(self, job_ids: set[int]) -> None:
        for stream in self._imports.list_streams(job_ids) + self._exports.list_streams(job_ids):
            stream.make_compute_wait()
