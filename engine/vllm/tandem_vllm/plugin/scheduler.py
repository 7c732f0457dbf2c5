"""What vLLM has no interface for: continuing a turn, pausing a request, and fair prefills."""

import copy
import os
import time
from typing import Any

from vllm.outputs import RequestError
from vllm.utils.math_utils import round_down
from vllm.v1.core.kv_cache_utils import is_mamba_group
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.request import Request, RequestStatus

from ..layout import SnapshotSchedule, Write, compute_restore_interval, list_restorable_indexes
from .connector import NodeConnector
from .manager import NodeManager, RequestState
from .selection import ExportSelection

# A request that has been paused for this long yields its cache to one that waits.
EVICTION_DELAY_SECONDS = 0.5


def compute_fair_share(demands: list[int], budget: int) -> int:
    """Return the largest cap, from 1 to budget, with which the capped demands fit into budget."""
    remaining = budget
    for index, demand in enumerate(sorted(demands)):
        share = remaining // (len(demands) - index)
        if demand > share:
            return max(share, 1)
        remaining -= demand
    return budget


class NodeScheduler(Scheduler):
    """Each request has the key "tandem" in its kv_transfer_params."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        assert isinstance(self.connector, NodeConnector) and isinstance(self.connector.scheduler.manager, NodeManager)
        self._manager = self.connector.scheduler.manager
        self._channel = self._manager.channel
        configs = self.connector.scheduler.config.kv_group_configs
        groups = [self.kv_cache_config.kv_cache_groups[config.group_idx] for config in configs]
        self._manager.recurrent_group_indexes = [index for index, group in enumerate(groups) if is_mamba_group(group)]
        self._keeps_all_windows = all(config.sliding_window_size_in_chunks for config in configs)
        if self._keeps_all_windows and self._manager.recurrent_group_indexes:
            raise ValueError("tandem-vllm cannot resume streams with recurrent models that have no full attention")
        self._restore_interval = compute_restore_interval(self._manager.groups)
        self._pause_times: dict[str, float] = {}
        # The paused requests for which "idle" has been reported.
        self._idle_ids: set[str] = set()
        self._hit_limits: dict[str, int] = {}
        self._channel.queue_message(
            "scheduler",
            pid=os.getpid(),
            rank=self.parallel_config.data_parallel_index,
            block_count=self.kv_cache_config.num_blocks,
            lookahead_count=self.num_hash_lookahead_tokens,
        )
        self._channel.flush_messages()

    def add_request(self, request: Request) -> None:
        assert request.kv_transfer_params is not None
        # The workers get a copy of what remains.
        start = request.kv_transfer_params.pop("tandem")
        if start["output"]:
            # Penalties and grammars distinguish the output from the prompt.
            request.append_output_token_ids(start["output"])
            # With prefill_stats, the scheduler asserts that cached tokens are part of the prompt.
            request.prefill_stats = None

        restore_position = start["restore_position"]
        schedule = SnapshotSchedule(self._restore_interval, start["spacing"], start["positions"])
        last_point = round_down(request.num_tokens - max(1, self.num_hash_lookahead_tokens), self._restore_interval)
        if schedule.get_next_position(restore_position) <= last_point:
            # The prefill can skip due snapshots, but not this one.
            schedule.positions = sorted({*schedule.positions, last_point})
            if self._manager.recurrent_group_indexes:
                # vLLM does not offer a state from its prefix cache.
                self._hit_limits[request.request_id] = last_point - 1
        if self._keeps_all_windows:
            # A hit has only the last window, but the node needs each object.
            self._hit_limits[request.request_id] = restore_position

        indexes = list_restorable_indexes(start, self._manager.groups)
        next_indexes = [group_indexes.stop for group_indexes in indexes]
        selection = ExportSelection(self._manager.groups, next_indexes, restore_position, schedule)
        self._manager.states[request.request_id] = RequestState(
            start["number"], start["objects"], indexes, selection, start.get("cached_image_end", 0)
        )
        super().add_request(request)

    def _free_request(self, request: Request, *arguments: Any, **options: Any) -> Any:
        self._pause_times.pop(request.request_id, None)
        self._hit_limits.pop(request.request_id, None)
        return super()._free_request(request, *arguments, **options)

    def _get_local_prefix_cache_hit(self, request: Request, max_cache_hit_length: int | None = None) -> Any:
        limits = (max_cache_hit_length, self._hit_limits.get(request.request_id))
        limit = min((limit for limit in limits if limit is not None), default=None)
        return super()._get_local_prefix_cache_hit(request, limit)

    def _handle_blocked_waiting_request(self, request: Request) -> bool:
        # A preempted request's list of objects is stale, so the first process replaces the request.
        if request.num_preemptions or request.request_id in self.grammar_compile_error_reqs:
            return False
        awaits_grammar = request.status == RequestStatus.WAITING_FOR_STRUCTURED_OUTPUT_GRAMMAR
        is_ready = super()._handle_blocked_waiting_request(request)
        output = list(request.output_token_ids) if is_ready and awaits_grammar else []
        if not self.structured_output_manager.accept_tokens(request, output):
            message = f"the grammar rejects the {len(output)} tokens that the turn has generated"
            self.grammar_compile_error_reqs[request.request_id] = RequestError(code="validation_error", message=message)
            request.status = RequestStatus.WAITING_FOR_STRUCTURED_OUTPUT_GRAMMAR
            return False
        return is_ready

    def _try_schedule_encoder_inputs(
        self, request: Request, num_computed_tokens: int, num_new_tokens: int, *arguments: Any, **options: Any
    ) -> Any:
        """vLLM computes some restored tokens again, as for a drafter. The first process then adds their images."""
        if num_computed_tokens < self._manager.states[request.request_id].cached_image_end:
            self._report_request("evicted", request.request_id, uncached_position=num_computed_tokens)
            num_new_tokens = 0
        return super()._try_schedule_encoder_inputs(request, num_computed_tokens, num_new_tokens, *arguments, **options)

    def _effective_long_prefill_threshold(self, num_eligible_reqs: int) -> int:
        """vLLM gives a step's whole budget to the oldest prefill, so a takeover would wait until that has ended."""
        demands = [request.num_tokens - request.num_computed_tokens for request in self.requests.values()]
        share = compute_fair_share(demands, self.max_num_scheduled_tokens)
        # vLLM rounds a smaller part of a prefill down to nothing.
        share = max(share, self.prefill_chunk_alignment, self.block_size if self.need_mamba_block_aligned_split else 0)
        if self.scheduler_config.disable_chunked_mm_input:
            # So it does with a part of an image, for a model such as Gemma 3 whose attention there is bidirectional.
            features = [feature for request in self.requests.values() for feature in request.mm_features]
            image_length = max((feature.mm_position.length for feature in features), default=0)
            share = max(share, image_length + self.num_prefill_lookahead)
        return min(share, super()._effective_long_prefill_threshold(num_eligible_reqs) or share)

    def _apply_messages(self) -> None:
        for message in self._channel.take_messages():
            if message["type"] == "free":
                self._manager.free_slots(Write(*message["write"]))
            elif (request := self.requests.get(message["request_id"])) and not request.is_finished():
                selection = self._manager.states[request.request_id].selection
                selection.set_spacing(message["spacing"], request.num_computed_tokens)
                self._idle_ids.discard(request.request_id)
                if message["is_paused"]:
                    self._pause_times.setdefault(request.request_id, time.monotonic())
                else:
                    self._pause_times.pop(request.request_id, None)

    def _report_request(self, message_type: str, request_id: str, **fields: object) -> None:
        self._channel.queue_message(message_type, number=self._manager.states[request_id].number, **fields)

    def _is_idle(self, request_id: str) -> bool:
        return not self.requests[request_id].num_output_placeholders and not self._manager.states[request_id].jobs

    def schedule(self, throttle_prefills: bool = False) -> SchedulerOutput:
        self._apply_messages()
        for request_id, pause_time in self._pause_times.items():
            # The superclass increments current_step first, so this skips the request for one step.
            self.requests[request_id].next_decode_eligible_step = self.current_step + 2
            if self.prefill_kv_stopped and time.monotonic() - pause_time > EVICTION_DELAY_SECONDS:
                self._report_request("evicted", request_id)
        output = super().schedule(throttle_prefills)
        for request_id in output.preempted_req_ids or ():
            self._report_request("evicted", request_id)
        for request in self._inflight_prefills:
            if request.request_id in output.num_scheduled_tokens:
                self._report_request("progress", request.request_id)
        idle_ids = {key for key in self._pause_times if self._is_idle(key)}
        for request_id in idle_ids - self._idle_ids:
            self._report_request("idle", request_id)
        self._idle_ids = idle_ids
        self._channel.flush_messages()
        return output

    def _build_kv_connector_meta(self, connector: Any, scheduler_output: SchedulerOutput) -> Any:
        """vLLM offers only the objects of scheduled requests, but a paused one can be waiting for its own."""
        if paused_ids := [key for key in self._pause_times if self.requests[key].status == RequestStatus.RUNNING]:
            scheduler_output = copy.copy(scheduler_output)
            scheduler_output.num_scheduled_tokens = dict.fromkeys(paused_ids, 0) | scheduler_output.num_scheduled_tokens
        return super()._build_kv_connector_meta(connector, scheduler_output)


class AsyncNodeScheduler(NodeScheduler, AsyncScheduler):
    """The same for asynchronous scheduling."""
