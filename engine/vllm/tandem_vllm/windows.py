"""Moves blocks between the node and the workers, through the windows of the staging memory."""

import queue
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.connection import Connection, Listener

from .node import Direction, Node
from .staging import WINDOW_COUNT, StagingLayout


@dataclass
class Window:
    index: int
    workers: list[Connection] = field(default_factory=list)

    def copy_blocks(self, direction: Direction, block_ids: list[int]) -> None:
        """Have all ranks copy their parts at once, and wait for them."""
        for worker in self.workers:
            worker.send((direction, block_ids))
        for worker in self.workers:
            worker.recv()


def accept_workers(listener: Listener, rank_count: int) -> list[Window]:
    windows = [Window(index) for index in range(WINDOW_COUNT)]
    for _ in range(WINDOW_COUNT * rank_count):
        worker = listener.accept()
        windows[worker.recv()].workers.append(worker)
    return windows


class WindowPool:
    """Runs one transfer for each window, and queues the others."""

    def __init__(self, node: Node, layout: StagingLayout, windows: list[Window]) -> None:
        self._node = node
        self.blocks_per_window = layout.count_blocks_per_window()
        self._window_size = self.blocks_per_window * layout.block_size
        self._threads = ThreadPoolExecutor(len(windows))
        self._free_windows: queue.SimpleQueue[Window] = queue.SimpleQueue()
        for window in windows:
            self._free_windows.put(window)

    def submit_transfer(self, direction: Direction, sequence_id: int, index: int, block_ids: list[int]) -> Future[None]:
        """Transfer up to blocks_per_window blocks from index on. block_ids are their IDs in the KV cache."""
        return self._threads.submit(self._run_transfer, direction, sequence_id, index, block_ids)

    def _run_transfer(self, direction: Direction, sequence_id: int, index: int, block_ids: list[int]) -> None:
        window = self._free_windows.get()
        indexes = range(index, index + len(block_ids))
        if direction == "write":
            window.copy_blocks(direction, block_ids)
        self._node.copy_blocks(direction, sequence_id, indexes, window.index * self._window_size)
        if direction == "read":
            window.copy_blocks(direction, block_ids)
        self._free_windows.put(window)
        self._node.send_message("progress", id=sequence_id)
