"""Runs in the scheduler. It answers vLLM's lookups from the node's list of objects, and assigns staging slots."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from vllm.v1.kv_offload import base
from vllm.v1.kv_offload.base import OffloadKey, ReqContext
from vllm.v1.metrics.cache_hit_source import CacheHitSource

from ..layout import Group, Write
from ..messages import Message
from .channel import Channel
from .selection import ExportSelection
from .worker import ExportDestination, ImportSource


@dataclass
class RequestState:
    # The first process's name for the request.
    number: int
    objects: list[Message]
    restorable_indexes: list[range]
    selection: ExportSelection
    # The request has no encoder's inputs for the images up to this position.
    cached_image_end: int
    # The jobs in flight, by their first key. Messages about them must keep this order.
    jobs: dict[OffloadKey, list[Write]] = field(default_factory=dict)
    finished_jobs: set[OffloadKey] = field(default_factory=set)
    is_importing: bool = False
    is_finished: bool = False


def append_write(writes: list[Write], group_index: int, object_index: int, slot_index: int) -> None:
    if writes:
        last = writes[-1]
        count = last.object_count
        if last == (group_index, object_index - count, count, slot_index - count):
            writes[-1] = Write(group_index, last.object_index, count + 1, last.slot_index)
            return
    writes.append(Write(group_index, object_index, 1, slot_index))


class NodeManager(base.OffloadingManager):
    """NodeScheduler adds each request's state before vLLM calls on_new_request."""

    def __init__(self, channel: Channel, groups: list[Group], slot_counts: list[int]) -> None:
        self.channel = channel
        self.groups = groups
        self.recurrent_group_indexes: list[int] = []
        self.states: dict[str, RequestState] = {}
        self._free_slots = [deque(range(count)) for count in slot_counts]
        # The finished requests whose remaining objects wait for slots. vLLM offers those only while it keeps stepping.
        self._draining_ids: set[str] = set()

    def free_slots(self, write: Write) -> None:
        self._free_slots[write.group_index].extend(range(write.slot_index, write.slot_index + write.object_count))

    def _locate_key(self, key: OffloadKey, context: ReqContext) -> tuple[int, int]:
        """Return the indexes of the group and the object. The latter is -1 for a part of an object."""
        group_index = base.get_offload_group_idx(key)
        count, rest = divmod(context.get_offload_key_position(key) or 0, self.groups[group_index].tokens_per_object)
        return group_index, -1 if rest else count - 1

    def on_new_request(self, req_context: ReqContext) -> base.RequestOffloadingContext:
        # vLLM then offers all objects, also from its prefix cache, except those up to the end of an import.
        return base.RequestOffloadingContext(base.OffloadPolicy.CHUNK_LEVEL)

    def lookup(self, key: OffloadKey, req_context: ReqContext) -> base.LookupResult:
        group_index, object_index = self._locate_key(key, req_context)
        is_hit = object_index in self.states[req_context.req_id].restorable_indexes[group_index]
        return base.LookupResult.HIT if is_hit else base.LookupResult.MISS

    def commit_hits(
        self, keys: Collection[OffloadKey], req_context: ReqContext
    ) -> dict[OffloadKey, CacheHitSource] | None:
        return dict.fromkeys(keys, CacheHitSource.HOST) or None

    def prepare_load(self, keys: Collection[OffloadKey], req_context: ReqContext) -> ImportSource:
        state = self.states[req_context.req_id]
        state.is_importing = True
        return ImportSource(state.objects)

    def _is_selected(self, selection: ExportSelection, group_index: int, object_index: int) -> bool:
        tokens_per_object, window_object_count = self.groups[group_index]
        if not window_object_count:
            return object_index == selection.next_indexes[group_index]
        if object_index < selection.next_indexes[group_index]:
            return False
        if group_index not in self.recurrent_group_indexes:
            # Beside recurrent state, any restore point can become a snapshot.
            return bool(self.recurrent_group_indexes) or selection.is_in_due_window(group_index, object_index)
        # vLLM offers each group's state once and separately. A snapshot needs all of them.
        position = (object_index + 1) * tokens_per_object
        if selection.is_state_due(position) and all(self._free_slots[index] for index in self.recurrent_group_indexes):
            selection.state_position = position
        return position == selection.state_position

    def prepare_store(
        self, keys: Collection[OffloadKey], req_context: ReqContext, *, trigger: base.StoreTrigger, drain: bool = False
    ) -> base.PrepareStoreOutput:
        """keys are ordered by group and position."""
        state = self.states[req_context.req_id]
        slot_indexes: list[list[int]] = [[] for _ in self.groups]
        output = base.PrepareStoreOutput([], ExportDestination(slot_indexes), evicted_keys=[])
        writes: list[Write] = []
        exhausted_group_index = -1
        for key in keys:
            if output.keys_to_retry and base.get_offload_group_idx(key) == exhausted_group_index:
                output.keys_to_retry.append(key)
                continue
            group_index, object_index = self._locate_key(key, req_context)
            if not self._is_selected(state.selection, group_index, object_index):
                continue
            if self._free_slots[group_index]:
                slot_indexes[group_index].append(slot_index := self._free_slots[group_index].popleft())
                append_write(writes, group_index, object_index, slot_index)
                state.selection.next_indexes[group_index] = object_index + 1
                output.keys_to_store.append(key)
            else:
                exhausted_group_index = group_index
                output.keys_to_retry.append(key)
        if writes:
            state.jobs[output.keys_to_store[0]] = writes
        if drain:
            self._draining_ids.add(req_context.req_id)
        return output

    def on_schedule_end(self, context: base.ScheduleEndContext) -> bool:
        return bool(self._draining_ids)

    def on_step_end(self, context: base.StepEndContext) -> base.StepResult:
        for transfer in context.transfers:
            assert transfer.success
            state = self.states[transfer.req_context.req_id]
            if transfer.trigger is None:
                state.is_importing = False
            else:
                state.finished_jobs.add(next(iter(transfer.keys)))
            while (key := next(iter(state.jobs), None)) in state.finished_jobs:
                state.finished_jobs.remove(key)
                self.channel.queue_message("staged", number=state.number, writes=state.jobs.pop(key))
            self._release_request(transfer.req_context.req_id)
        self.channel.flush_messages()
        return base.StepResult(pending=bool(self._draining_ids))

    def on_request_finished(self, req_context: ReqContext) -> None:
        self.states[req_context.req_id].is_finished = True
        self._draining_ids.discard(req_context.req_id)
        self._release_request(req_context.req_id)

    def _release_request(self, request_id: str) -> None:
        state = self.states[request_id]
        if state.is_finished and not state.jobs and not state.is_importing:
            del self.states[request_id]
            self.channel.queue_message("released", number=state.number)
