"""An open sequence of the engine protocol."""

import asyncio
import sys
import time
from collections import deque
from contextlib import suppress
from itertools import zip_longest

from vllm.exceptions import VLLMClientError, VLLMValidationError
from vllm.logprobs import LogprobsOnePosition
from vllm.multimodal.inputs import MultiModalKwargsItem
from vllm.outputs import RequestOutput
from vllm.utils.math_utils import round_down
from vllm.v1.engine.output_processor import RequestOutputCollector

from .backend import Backend
from .generation import Generation
from .image_tokens import PlacedImage
from .layout import SnapshotSchedule, Write, compute_restore_interval, list_restorable_indexes
from .messages import Message, decode_tokens
from .turn import Turn

# After this time at its limit without an export, a sequence checks that the node lacks nothing.
STALL_TIMEOUT_SECONDS = 1.0


class Sequence:
    """Replaces its request to vLLM whenever that is over while the node waits for tokens or objects."""

    _turn: Turn

    def __init__(self, backend: Backend, start: Message) -> None:
        self._backend = backend
        self._start = start
        self._id = start["id"]
        self._scope = start.get("cache_scope", "")
        # The context, including the tokens in _held.
        self._tokens = decode_tokens(start.get("tokens", b""))
        self._images: list[PlacedImage] = []
        # vLLM has computed from this position on, although the node had later objects.
        self._uncached_position = sys.maxsize
        # The fields of the token messages that the node has not yet allowed.
        self._held: deque[Message] = deque()
        self._limit = start.get("limit", 0)
        self._schedule = SnapshotSchedule(
            backend.restore_interval, start.get("snapshot_spacing", 0), start.get("snapshot_positions", [])
        )
        self._generation: Generation | None = None
        # A token message would invalidate the offsets from which vLLM imports.
        self._is_importing = True
        self._is_closing = False
        self._error: Exception | None = None
        self._activity_time = time.monotonic()
        self._last_repair: object = None
        self._changed = asyncio.Event()
        self._located: asyncio.Queue[Message] = asyncio.Queue()
        self._rank = backend.select_rank()
        self._start_length = len(self._tokens)
        self._rank.sequence_count += 1
        self._rank.token_count += self._start_length

    def handle_command(self, command: Message) -> None:
        match command["type"]:
            case "allow":
                self._limit = command.get("limit", 0)
                self._schedule.spacing = command.get("snapshot_spacing", self._schedule.spacing)
                self._deliver_tokens()
            case "located":
                self._located.put_nowait(command)
            case "close":
                self._is_closing = True
                self._changed.set()

    async def run_until_closed(self) -> Message:
        """Return the fields of the closed message."""
        try:
            if digests := self._start.get("images"):
                assert self._backend.images is not None
                self._images = await self._backend.images.extract_images(
                    self._scope, self._tokens, digests, self._report_progress
                )
            await asyncio.to_thread(self._replay_turn)
            restore: Message | None = self._start
            while restore is not None and not self._is_closing:
                await self._start_generation(restore)
                restore = await self._wait_for_restart()
        except Exception as error:
            self._error = error
        self._is_closing = True
        await self._end_generation()
        self._rank.sequence_count -= 1
        self._rank.token_count -= self._start_length
        if self._error is None:
            return {}
        if isinstance(self._error, VLLMClientError):
            return {"error": str(self._error), "is_invalid_input": True}
        return {"error": repr(self._error)}

    def _report_progress(self) -> None:
        self._backend.node.send_message("progress", id=self._id)

    def _replay_turn(self) -> None:
        output_start = self._start.get("output_start", 0)
        self._turn = self._backend.frontend.create_turn(self._start, self._tokens[:output_start], self._images)
        for token in self._tokens[output_start:]:
            self._turn.decode_token(token)

    def _owes_tokens(self) -> bool:
        return not self._is_complete() and len(self._tokens) < self._limit

    async def _wait_for_restart(self) -> Message | None:
        """Return the restore point for the next request, or None once the sequence is closing."""
        while not self._is_closing:
            generation = self._generation
            was_interrupted = False
            if generation is not None and generation.is_over:
                was_interrupted = self._is_importing
                await self._end_generation()
            elif self._is_stalled() and await self._needs_repair():
                was_interrupted = True
                await self._end_generation()
            if self._generation is None and (was_interrupted or self._owes_tokens()) and not self._is_closing:
                self._is_importing = True
                return await self._locate_objects()
            with suppress(TimeoutError):
                async with asyncio.timeout(STALL_TIMEOUT_SECONDS / 2):
                    await self._changed.wait()
            self._changed.clear()
        return None

    async def _locate_objects(self) -> Message:
        self._backend.node.send_message("locate", id=self._id)
        return await self._located.get()

    def _is_stalled(self) -> bool:
        is_engine_idle = self._generation is None or self._generation.is_idle
        is_idle = is_engine_idle and not self._is_importing and not self._owes_tokens()
        return is_idle and time.monotonic() - self._activity_time > STALL_TIMEOUT_SECONDS

    async def _needs_repair(self) -> bool:
        """Report whether the node lacks objects that only a new request can export.

        vLLM drops a recurrent state for which there is no slot, and the last objects of a request that has ended.
        """
        located = await self._locate_objects()
        self._activity_time = time.monotonic()
        groups, position = self._backend.groups, located.get("restore_position", 0)
        exportable_count = len(self._tokens) - len(self._held) - self._backend.info["export_lag_tokens"]
        full_groups = [group for group in groups if not group.window_object_count]
        block_end = round_down(exportable_count, compute_restore_interval(full_groups))
        ends = [
            indexes.stop * group.tokens_per_object
            for group, indexes in zip(groups, list_restorable_indexes(located, groups), strict=True)
            if not group.window_object_count
        ]
        lacks_snapshot = full_groups != groups and self._schedule.get_next_position(position) <= exportable_count
        # A repair that has changed nothing is not repeated.
        previous, self._last_repair = self._last_repair, (exportable_count, position, ends)
        return (min(ends) < block_end or lacks_snapshot) and previous != self._last_repair

    async def _load_encoder_inputs(self, first_index: int) -> list[MultiModalKwargsItem]:
        encoder_inputs = []
        for number, image in enumerate(self._images[first_index:], first_index + 1):
            if self._is_closing:
                break
            assert self._backend.images is not None
            encoder_inputs.append(await self._backend.images.get_encoder_input(self._scope, image.digest, number))
            self._report_progress()
        return encoder_inputs

    async def _start_generation(self, restore: Message) -> None:
        backend, restore_position = self._backend, restore.get("restore_position", 0)
        cached_images = [image for image in self._images if image.end <= min(restore_position, self._uncached_position)]
        encoder_inputs = await self._load_encoder_inputs(len(cached_images))
        if self._is_closing:
            return
        generation = Generation(next(backend.request_numbers), (False, self._schedule.spacing))
        parameters = {
            "number": generation.number,
            "restore_position": restore_position,
            "cached_image_end": cached_images[-1].end if cached_images else 0,
            "objects": restore.get("objects", []),
            "spacing": self._schedule.spacing,
            "positions": self._schedule.positions,
        }
        request = self._turn.create_request(self._tokens, parameters, encoder_inputs)
        request.data_parallel_rank = self._rank.index
        self._generation = generation
        backend.handlers[generation.number] = self._handle_report
        outputs = await backend.engine.add_request(request.request_id, request, request.params)
        generation.request_id = outputs.request_id
        generation.reader = asyncio.create_task(self._read_outputs(generation, outputs))

    async def _end_generation(self) -> None:
        if (generation := self._generation) is None:
            return
        generation.is_over = True
        if generation.reader is not None:
            generation.reader.cancel()
            await self._backend.engine.abort(generation.request_id, internal=True)
            # The scheduler may never have seen a request that has failed.
            if self._error is None:
                await generation.released.wait()
        del self._backend.handlers[generation.number]
        self._generation = None
        # The next request may generate other tokens than those that these objects cover.
        for write in generation.early_writes:
            self._rank.free_slots(write)

    async def _read_outputs(self, generation: Generation, outputs: RequestOutputCollector) -> None:
        try:
            while not generation.is_over:
                output = await outputs.get()
                assert isinstance(output, RequestOutput)
                completion = output.outputs[0]
                if completion.finish_reason == "error" and self._turn.has_stop_tokens_in_grammar():
                    raise VLLMValidationError("the requested format needs a token that is among stop_token_ids")
                if completion.finish_reason in ("error", "abort"):
                    raise RuntimeError(f"vLLM ended the request with {completion.finish_reason!r}; see its log")
                generation.has_output = True
                self._is_importing = False
                for token, candidates in zip_longest(completion.token_ids, completion.logprobs or ()):
                    if not self._is_complete():
                        self._add_token(token, candidates)
                generation.is_over |= output.finished or self._is_complete()
                self._send_writes(generation)
                self._deliver_tokens()
        except Exception as error:
            self._error, self._is_closing = error, True
        self._changed.set()

    def _add_token(self, token: int, candidates: LogprobsOnePosition | None) -> None:
        fields = self._turn.decode_token(token)
        if candidates:
            converter = self._backend.frontend.logprobs
            fields["logprobs"] = converter.convert_logprobs(token, candidates, self._turn.top_logprob_count)
        self._held.append(fields)
        self._tokens.append(token)

    def _is_complete(self) -> bool:
        return self._turn.is_finished or len(self._tokens) >= self._backend.info["max_context_tokens"]

    def _deliver_tokens(self) -> None:
        allowed_count = self._limit - len(self._tokens) + len(self._held)
        if not self._is_importing and not self._is_closing:
            for _ in range(min(allowed_count, len(self._held))):
                self._backend.node.send_message("token", id=self._id, **self._held.popleft())
                self._activity_time = time.monotonic()
        if (generation := self._generation) is None:
            self._changed.set()
            return
        controls = (len(self._held) >= self._backend.info["export_lag_tokens"], self._schedule.spacing)
        # Before any output, this message could overtake the request.
        if controls != generation.controls and generation.has_output:
            is_paused, spacing = generation.controls = controls
            generation.is_idle &= is_paused
            self._rank.connection.send_message(
                "control", request_id=generation.request_id, is_paused=is_paused, spacing=spacing
            )

    def _handle_report(self, report: Message) -> None:
        generation = self._generation
        assert generation is not None
        match report["type"]:
            case "staged":
                generation.early_writes.extend(Write(*fields) for fields in report["writes"])
                self._send_writes(generation)
            case "progress":
                self._report_progress()
            case "idle":
                generation.is_idle, _ = generation.controls
            case "evicted":
                self._uncached_position = report.get("uncached_position", self._uncached_position)
                generation.is_over = True
                self._changed.set()
            case "released":
                generation.released.set()

    def _send_writes(self, generation: Generation) -> None:
        while generation.early_writes:
            write = generation.early_writes[0]
            tokens_per_object = self._backend.groups[write.group_index].tokens_per_object
            if (write.object_index + write.object_count) * tokens_per_object > len(self._tokens):
                return
            self._backend.send_write(self._id, self._rank, generation.early_writes.popleft())
            self._activity_time = time.monotonic()
