"""The queue through which other threads reach the thread that owns vLLM's scheduler."""

import queue
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial


class TaskQueue:
    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()

    def add_task(self, task: Callable[[], None]) -> None:
        self._tasks.put(task)

    def add_continuation[T](self, future: Future[T], continuation: Callable[[Future[T]], None]) -> None:
        future.add_done_callback(lambda _: self.add_task(partial(continuation, future)))

    def run_tasks(self, timeout: float | None) -> None:
        """Wait up to timeout seconds for a task, and run all that are queued."""
        with suppress(queue.Empty):
            self._tasks.get(timeout=timeout)()
        for _ in range(self._tasks.qsize()):
            self._tasks.get()()
