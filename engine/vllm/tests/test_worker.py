"""The layout of an object over ranks and segments. No model runs."""

import struct
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from vllm.v1.kv_offload.base import CanonicalKVCacheRef, CanonicalKVCaches, CanonicalKVCacheTensor, GPULoadStoreSpec
from vllm.v1.kv_offload.pointer_utils import resolve_device_pointers

from tandem_vllm.plugin.worker import ExportDestination, ImportSource, NodeWorker

RANK_COUNT, LAYER_COUNT, BLOCK_COUNT, PAGE_SIZE, SEGMENT_SIZE = 4, 3, 5, 64, 100


@pytest.mark.parametrize("replica_count", [1, 2, 4])
def test_equal_ranks_store_their_pages_once(replica_count: int, tmp_path: Path) -> None:
    staging, block_memory = tmp_path / "staging", tmp_path / "blocks"
    staging.touch()
    block_memory.write_bytes(bytes(4096))
    settings = {"staging_path": staging, "block_memory_path": block_memory, "rank_count": 1}
    shards = torch.randint(1, 127, (RANK_COUNT // replica_count, LAYER_COUNT, BLOCK_COUNT, PAGE_SIZE), dtype=torch.int8)
    caches = shards.repeat_interleave(replica_count, dim=0)
    ranks = []
    for rank, cache in enumerate(caches):
        layers = [CanonicalKVCacheTensor(layer, PAGE_SIZE) for layer in cache]
        pages = CanonicalKVCaches(layers, [[CanonicalKVCacheRef(index, PAGE_SIZE) for index in range(LAYER_COUNT)]])
        parallel: Any = SimpleNamespace(rank=rank, world_size=RANK_COUNT, data_parallel_index=0)
        ranks.append((NodeWorker(settings, parallel, replica_count, pages, [2]), pages))

    for worker, pages in ranks:
        worker.submit_store(
            7, resolve_device_pointers(GPULoadStoreSpec([3], [1], [0]), pages), ExportDestination([[1]])
        )
        assert [result.job_id for result in worker.get_finished()] == [7]
    expected = shards[:, :, 3].numpy().tobytes()
    assert worker.object_sizes == [len(expected)]
    assert staging.read_bytes()[len(expected) :].rstrip(b"\0") == expected

    starts = range(0, len(expected), SEGMENT_SIZE)
    offsets = [3000 - 2 * start for start in starts]
    with block_memory.open("r+b") as file:
        for start, offset in zip(starts, offsets, strict=True):
            file.seek(offset)
            file.write(expected[start : start + SEGMENT_SIZE])
    objects = {"first_index": 9, "segment_size": SEGMENT_SIZE, "offsets": struct.pack(f"<{len(offsets)}Q", *offsets)}
    for worker, pages in ranks:
        worker.submit_load(8, ImportSource([objects]), resolve_device_pointers(GPULoadStoreSpec([1], [1], [9]), pages))
    assert caches[:, :, 1].equal(caches[:, :, 3])
