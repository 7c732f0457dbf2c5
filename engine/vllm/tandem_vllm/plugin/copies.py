"""Copies between the KV cache and host memory."""

import ctypes
from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from vllm.v1.kv_offload.base import TransferResult
from vllm.v1.kv_offload.cpu.engines.base import CopyBatch, CopyStream
from vllm.v1.kv_offload.cpu.platforms.factory import get_device_runtime

type Addresses = NDArray[np.uint64]


class CpuCopier:
    """Copies synchronously."""

    def __init__(self) -> None:
        self._results: list[TransferResult] = []

    def submit_job(self, job_id: int, sources: Addresses, destinations: Addresses, sizes: Addresses) -> None:
        for destination, source, size in zip(destinations.tolist(), sources.tolist(), sizes.tolist(), strict=True):
            ctypes.memmove(destination, source, size)
        self._results.append(TransferResult(job_id, True, int(sizes.sum()), 0.0))

    def take_results(self) -> list[TransferResult]:
        results, self._results = self._results, []
        return results

    def list_streams(self, job_ids: set[int]) -> list[CopyStream]:
        return []


class Transfer(NamedTuple):
    job_id: int
    size: int
    stream: CopyStream
    batch: CopyBatch


class DeviceCopier:
    """Runs each job as one batch of DMAs beside the model's kernels, in the order of submission."""

    def __init__(self, is_export: bool) -> None:
        # Without page sizes, vLLM never selects its Triton kernel, whose compilation would delay the first takeover.
        self._engine = get_device_runtime().create_copy_engine(
            device_to_cpu=is_export, host_memory_is_pinned=True, page_sizes=()
        )
        self._running: deque[Transfer] = deque()
        self._finished: list[Transfer] = []

    def submit_job(self, job_id: int, sources: Addresses, destinations: Addresses, sizes: Addresses) -> None:
        count = len(sizes)
        reused = self._finished.pop() if self._finished else None
        stream = reused.stream if reused else self._engine.new_stream()
        batch = reused.batch if reused and reused.batch.capacity >= count else self._engine.new_batch(count)
        batch.src_ptrs[:count], batch.dst_ptrs[:count], batch.sizes[:count] = sources, destinations, sizes
        # An export follows the kernels that compute its pages, and an import those that zero them.
        stream.wait_for_compute()
        if self._running:
            stream.wait_for(self._running[-1].stream)
        stream.submit(batch, count)
        self._running.append(Transfer(job_id, int(sizes.sum()), stream, batch))

    def take_results(self) -> list[TransferResult]:
        results = []
        while self._running and self._running[0].stream.done():
            transfer = self._running.popleft()
            results.append(TransferResult(transfer.job_id, True, transfer.size, transfer.stream.elapsed_seconds()))
            self._finished.append(transfer)
        return results

    def list_streams(self, job_ids: set[int]) -> list[CopyStream]:
        return [transfer.stream for transfer in self._running if transfer.job_id in job_ids]
