"""Executes the node's commands, and steps vLLM."""

import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import NoReturn

from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine.core import EngineCore
from vllm.v1.request import Request, RequestStatus

from .connector import TandemConnector
from .frontend import Frontend, get_sequence_id
from .node import Message, Node, decode_tokens
from .sequence import Sequence
from .tasks import TaskQueue
from .transfers import Transfers
from .turn import Turn
from .windows import Window

# A sequence that has been paused for this long yields its cache to one that waits. Pacing causes shorter pauses.
EVICTION_DELAY_SECONDS = 0.5
# The time between steps while no sequence that has work can be scheduled.
RETRY_INTERVAL_SECONDS = 0.05


class Runner:
    """Only submit_command may be called from other threads."""

    def __init__(self, node: Node, core: EngineCore, frontend: Frontend, windows: list[Window]) -> None:
        scheduler = core.scheduler
        assert isinstance(scheduler, Scheduler) and isinstance(scheduler.connector, TandemConnector)
        self._node = node
        self._core = core
        self._frontend = frontend
        self._scheduler = scheduler
        self._connector = scheduler.connector
        self._connector.get_stored_block_count = self._get_stored_block_count
        self._connector.start_import = self._start_import
        self._tasks = TaskQueue()
        self._transfers = Transfers(node, windows, self._connector, scheduler.kv_cache_manager, self._tasks)
        self._preparation_threads = ThreadPoolExecutor(max_workers=4)
        self._sequences: dict[int, Sequence] = {}

    def submit_command(self, command: Message) -> None:
        self._tasks.add_task(partial(self._execute_command, command))

    def run_forever(self) -> NoReturn:
        timeout: float | None = None
        while True:
            self._tasks.run_tasks(timeout)
            has_work = False
            for sequence in list(self._sequences.values()):
                has_work |= self._update_sequence(sequence)
            if has_work or self._connector.has_pending_push_work() or self._scheduler.finished_req_ids:
                timeout = 0 if self._run_step() else RETRY_INTERVAL_SECONDS
            else:
                timeout = None

    def _get_stored_block_count(self, request: Request) -> int:
        return self._sequences[get_sequence_id(request)].stored_block_count

    def _start_import(self, request: Request, indexes: range) -> None:
        self._transfers.start_import(self._sequences[get_sequence_id(request)], request.request_id, indexes)

    def _execute_command(self, command: Message) -> None:
        if command["type"] == "start":
            tokens = decode_tokens(command.get("tokens", b""))
            started = Sequence(command["id"], tokens, command.get("limit", 0), command.get("block_count", 0))
            self._sequences[started.id] = started
            self._prepare_request(started, partial(self._replay_turn, command, tokens))
        elif sequence := self._sequences.get(command["id"]):
            if command["type"] == "allow":
                sequence.limit = command.get("limit", 0)
            elif sequence.close_error is None:
                sequence.close_error = ""

    def _replay_turn(self, start: Message, tokens: list[int]) -> Turn:
        output_start = start.get("output_start", 0)
        turn = self._frontend.create_turn(start, tokens[:output_start])
        for token in tokens[output_start:]:
            turn.decode_token(token)
        return turn

    def _prepare_request(self, sequence: Sequence, get_turn: Callable[[], Turn]) -> None:
        def create_request() -> tuple[Turn, Request]:
            turn = get_turn()
            return turn, self._frontend.create_request(sequence.id, turn, sequence.tokens)

        sequence.is_preparing = True
        future = self._preparation_threads.submit(create_request)
        self._tasks.add_continuation(future, partial(self._add_request, sequence))

    def _add_request(self, sequence: Sequence, future: Future[tuple[Turn, Request]]) -> None:
        sequence.is_preparing = False
        if sequence.close_error is not None:
            return
        if error := future.exception():
            sequence.close_error = repr(error)
            return
        sequence.turn, sequence.request = future.result()
        self._core.add_request(sequence.request)

    def _update_sequence(self, sequence: Sequence) -> bool:
        """Send what the node is owed, and report whether sequence needs a step."""
        self._deliver_tokens(sequence)
        self._transfers.start_export(sequence)
        has_work = sequence.has_work(self._connector.tokens_per_block)
        request, turn = sequence.request, sequence.turn
        if request is not None and request.is_finished() and has_work:
            sequence.close_error = f"vLLM ended the request with status {request.status}"
            has_work = False
        if request is not None:
            # vLLM has no API to pause a request. Its scheduler skips a running one until this step.
            request.next_decode_eligible_step = 0 if has_work else sys.maxsize
            if not has_work and self._can_evict(sequence, request):
                self._core.abort_requests([request.request_id])
                sequence.request = None
        elif has_work and turn is not None and not sequence.is_preparing:
            self._prepare_request(sequence, lambda: turn)
        if sequence.close_error is not None and sequence.transfer_count == 0:
            del self._sequences[sequence.id]
            self._node.send_message("closed", id=sequence.id, error=sequence.close_error)
        return has_work and request is not None

    def _can_evict(self, sequence: Sequence, request: Request) -> bool:
        """Report whether to drop the request of a sequence without work. It can resume from the node's blocks."""
        if request.status == RequestStatus.PREEMPTED:
            return True
        if sequence.transfer_count:
            return False
        if sequence.close_error is not None:
            return True
        is_paused = time.monotonic() - sequence.last_token_time > EVICTION_DELAY_SECONDS
        return is_paused and self._scheduler.prefill_kv_stopped

    def _deliver_tokens(self, sequence: Sequence) -> None:
        request, turn = sequence.request, sequence.turn
        if request is None or turn is None:
            return
        while sequence.owes_tokens() and len(sequence.tokens) < request.num_tokens:
            token = request.all_token_ids[len(sequence.tokens)]
            try:
                fields = turn.decode_token(token)
            except Exception as error:
                sequence.close_error = f"decode token {token}: {error!r}"
                return
            sequence.tokens.append(token)
            sequence.is_finished = "finish" in fields
            sequence.last_token_time = time.monotonic()
            self._node.send_message("token", id=sequence.id, **fields)

    def _run_step(self) -> bool:
        """Report whether the step made progress."""
        completes_imports = self._connector.has_pending_push_work()
        _, has_computed = self._core.step()
        for request in self._scheduler.running:
            if has_computed and request.is_prefill_chunk:
                self._node.send_message("progress", id=get_sequence_id(request))
        return has_computed or completes_imports
