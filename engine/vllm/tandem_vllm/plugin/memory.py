"""Mappings of the node's memory."""

import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from vllm.distributed.device_communicators.cuda_wrapper import CudaRTLibrary
from vllm.utils.math_utils import round_up

HUGE_PAGE_SIZE = 2 << 20
POPULATE_CHUNK_SIZE = 128 * HUGE_PAGE_SIZE
POPULATE_THREAD_COUNT = 8
MAP_FIXED = 0x10
MADV_COLLAPSE = 25
CUDA_HOST_REGISTER_READ_ONLY = 8

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.mmap.restype = ctypes.c_ssize_t
libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_range(address: int, size: int, protection: int, flags: int, descriptor: int = -1, offset: int = 0) -> int:
    """Python's mmap cannot choose the address."""
    result: int = libc.mmap(address, size, protection, flags, descriptor, offset)
    if result == -1:
        raise OSError(ctypes.get_errno(), f"map {size} bytes: {os.strerror(ctypes.get_errno())}")
    return result


class HostMemory:
    """A shared mapping that is aligned for huge pages. It lasts until the process exits."""

    def __init__(self, descriptor: int, offset: int, size: int, is_writable: bool) -> None:
        reserved = map_range(0, size + HUGE_PAGE_SIZE, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
        flags = mmap.MAP_SHARED | MAP_FIXED
        self.address = map_range(round_up(reserved, HUGE_PAGE_SIZE), size, protection, flags, descriptor, offset)
        self.size = size
        self._is_writable = is_writable

    def _populate_chunk(self, offset: int) -> None:
        address, size = self.address + offset, min(POPULATE_CHUNK_SIZE, self.size - offset)
        chunk = np.frombuffer((ctypes.c_uint8 * size).from_address(address), np.uint8)
        # Huge pages are faster to create, pin and free. Linux forms one only around an existing page, or not at all.
        chunk[::HUGE_PAGE_SIZE].sum()
        libc.madvise(address, size, MADV_COLLAPSE)
        chunk[:: mmap.PAGESIZE].sum()

    def populate_pages(self) -> None:
        with ThreadPoolExecutor(POPULATE_THREAD_COUNT) as threads:
            list(threads.map(self._populate_chunk, range(0, self.size, POPULATE_CHUNK_SIZE)))

    def pin_pages(self) -> None:
        """Register the mapping for DMA. Otherwise each copy would stop the model's steps."""
        # The driver would create the pages with one thread.
        self.populate_pages()
        # vLLM's DeviceRuntime.register_host takes no flags.
        flags = 0 if self._is_writable else CUDA_HOST_REGISTER_READ_ONLY
        if error := CudaRTLibrary().cudaHostRegister(self.address, self.size, flags):
            advice = "lower the node's --memory"
            if not self._is_writable:
                advice += ", or pass --writable-block-memory if the driver cannot pin read-only memory"
            raise RuntimeError(f"cudaHostRegister of {self.size} bytes failed with CUDA error {error}; {advice}")
