"""Checks and times the copies between a KV cache and host memory, without a model.

Usage: benchmark_copies.py OBJECT_COUNT PAGE_COUNT. An object has 2 MiB, as with Llama-3.1-8B, so 6,250 are 100,000
tokens. It is one page in the layout that tandem-vllm prefers, and one for each layer in the others.
"""

import ctypes
import os
import sys
import time
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from vllm.platforms import current_platform
from vllm.v1.kv_offload.base import CanonicalKVCacheRef, CanonicalKVCaches, CanonicalKVCacheTensor, GPULoadStoreSpec
from vllm.v1.kv_offload.pointer_utils import resolve_device_pointers

from tandem_vllm.plugin.worker import ExportDestination, ImportSource, NodeWorker

OBJECT_SIZE = 2 << 20
# The objects of a prefill step of 8,192 tokens.
STEP_OBJECT_COUNT = 512


def time_job(name: str, worker: NodeWorker, object_count: int, submit_job: Callable[[], object]) -> None:
    start = time.perf_counter()
    submit_job()
    submitted = time.perf_counter()
    while not worker.get_finished():
        pass
    seconds = time.perf_counter() - start
    rate = object_count * OBJECT_SIZE / seconds / 1e9
    print(f"  {name} {object_count}: {(submitted - start) * 1e3:.2f} ms to submit, {seconds:.4f} s, {rate:.1f} GB/s")


def measure_layout(object_count: int, page_count: int) -> None:
    """The block memory is the staging file here, so an import returns what was exported."""
    descriptor = ctypes.CDLL(None).memfd_create(b"objects", 0)
    page_size, path = OBJECT_SIZE // page_count, f"/proc/self/fd/{descriptor}"
    shape = (page_count, object_count, page_size // 8)
    cache = torch.randint(1 << 62, shape, device=current_platform.device_type)
    tensors = [CanonicalKVCacheTensor(pages.view(torch.int8), page_size) for pages in cache]
    caches = CanonicalKVCaches(tensors, [[CanonicalKVCacheRef(index, page_size) for index in range(page_count)]])
    parallel: Any = SimpleNamespace(rank=0, world_size=1, data_parallel_index=0)
    start = time.perf_counter()
    settings = {"staging_path": path, "block_memory_path": path, "rank_count": 1}
    worker = NodeWorker(settings, parallel, 1, caches, [object_count])
    os.close(descriptor)
    print(f"{page_count} pages an object; mapping and pinning twice took {time.perf_counter() - start:.1f} s")

    slots = np.random.permutation(object_count)
    source = ImportSource([{"segment_size": OBJECT_SIZE, "offsets": (slots * OBJECT_SIZE).astype("<u8").tobytes()}])

    def copy_objects(name: str, count: int) -> None:
        pages = resolve_device_pointers(GPULoadStoreSpec(list(range(count)), [count], [0]), caches)
        if name == "export":
            time_job(
                name, worker, count, lambda: worker.submit_store(0, pages, ExportDestination([slots[:count].tolist()]))
            )
        else:
            time_job(name, worker, count, lambda: worker.submit_load(0, source, pages))

    for count in (1, 1, 1, min(STEP_OBJECT_COUNT, object_count), object_count):
        copy_objects("export", count)
    expected = cache.sum(dim=2).cpu()
    for _ in range(3):
        cache.zero_()
        copy_objects("import", object_count)
        assert cache.sum(dim=2).cpu().equal(expected)


if __name__ == "__main__":
    measure_layout(*map(int, sys.argv[1:]))
