"""Decides which blocks to import and export. It runs on the scheduler's thread."""

from concurrent.futures import Future
from functools import partial

from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.core.kv_cache_utils import KVCacheBlock

from .connector import TandemConnector
from .node import Node
from .sequence import Sequence
from .tasks import TaskQueue
from .windows import Window, WindowPool

# Exports have their own windows, because a stream pauses if its blocks wait behind a restore.
EXPORT_WINDOW_COUNT = 2


class Transfers:
    """A failed copy raises its exception in TaskQueue.run_tasks, which ends the process."""

    def __init__(
        self, node: Node, windows: list[Window], connector: TandemConnector, cache: KVCacheManager, tasks: TaskQueue
    ) -> None:
        self._exports = WindowPool(node, connector.layout, windows[:EXPORT_WINDOW_COUNT])
        self._imports = WindowPool(node, connector.layout, windows[EXPORT_WINDOW_COUNT:])
        self._connector = connector
        self._cache = cache
        self._tasks = tasks
        self._pending_import_counts: dict[str, int] = {}

    def start_import(self, sequence: Sequence, request_id: str, indexes: range) -> None:
        block_ids = self._cache.get_block_ids(request_id)[0][: indexes.stop]
        starts = indexes[:: self._imports.blocks_per_window]
        self._pending_import_counts[request_id] = len(starts)
        sequence.transfer_count += 1
        for start in starts:
            future = self._imports.submit_transfer("read", sequence.id, start, block_ids[start : start + starts.step])
            self._tasks.add_continuation(future, partial(self._complete_import, sequence, request_id))

    def _complete_import(self, sequence: Sequence, request_id: str, future: Future[None]) -> None:
        future.result()
        self._pending_import_counts[request_id] -= 1
        if self._pending_import_counts[request_id] == 0:
            del self._pending_import_counts[request_id]
            self._connector.imported_request_ids.add(request_id)
            sequence.transfer_count -= 1

    def start_export(self, sequence: Sequence) -> None:
        """Export the next computed blocks, if any. The node appends them, so a sequence has one export at a time."""
        start = sequence.stored_block_count
        end = sequence.count_exportable_tokens() // self._connector.tokens_per_block
        if sequence.request is None or sequence.transfer_count or start >= end:
            return
        end = min(end, start + self._exports.blocks_per_window)
        blocks = list(self._cache.get_blocks(sequence.request.request_id).blocks[0][start:end])
        # These references keep the blocks' content if the request is preempted during the copy.
        self._cache.block_pool.touch(blocks)
        sequence.transfer_count += 1
        future = self._exports.submit_transfer("write", sequence.id, start, [block.block_id for block in blocks])
        self._tasks.add_continuation(future, partial(self._complete_export, sequence, blocks))

    def _complete_export(self, sequence: Sequence, blocks: list[KVCacheBlock], future: Future[None]) -> None:
        future.result()
        self._cache.block_pool.free_blocks(reversed(blocks))
        sequence.stored_block_count += len(blocks)
        sequence.transfer_count -= 1
        self.start_export(sequence)
