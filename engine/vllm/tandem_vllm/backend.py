"""What all sequences share: vLLM's engine, the routing of its ranks' messages, and the writes to the node."""

import itertools
from collections.abc import Callable, Iterator

from vllm.v1.engine.async_llm import AsyncLLM

from .frontend import Frontend
from .images import ImageLoader
from .layout import Write, compute_restore_interval
from .messages import Connection, Message
from .ranks import Rank


class Backend:
    def __init__(
        self,
        node: Connection,
        engine: AsyncLLM,
        frontend: Frontend,
        images: ImageLoader | None,
        ranks: list[Rank],
        info: Message,
    ) -> None:
        self.node = node
        self.engine = engine
        self.frontend = frontend
        # It is None for a model without vision.
        self.images = images
        self.info = info
        self.groups = ranks[0].list_groups()
        self.restore_interval = compute_restore_interval(self.groups)
        self.request_numbers: Iterator[int] = itertools.count()
        # The receiver of the schedulers' messages about each request, by its number.
        self.handlers: dict[int, Callable[[Message], None]] = {}
        self._ranks = ranks
        self._writes_by_offset: dict[int, tuple[Rank, Write]] = {}

    def select_rank(self) -> Rank:
        slot_count = self.info["max_sequences"] // len(self._ranks)
        return min(self._ranks, key=lambda rank: (rank.sequence_count >= slot_count, rank.token_count))

    def send_write(self, sequence_id: int, rank: Rank, write: Write) -> None:
        offset = rank.get_staging_offset(write)
        self._writes_by_offset[offset] = rank, write
        fields = {"group": write.group_index, "object_index": write.object_index, "object_count": write.object_count}
        self.node.send_message("write", id=sequence_id, offset=offset, **fields)

    def complete_write(self, reply: Message) -> None:
        rank, write = self._writes_by_offset.pop(reply.get("offset", 0))
        rank.free_slots(write)

    async def route_messages(self, rank: Rank) -> None:
        while True:
            message = await rank.connection.receive_message()
            if handler := self.handlers.get(message["number"]):
                handler(message)
            else:
                for fields in message.get("writes", ()):
                    rank.free_slots(Write(*fields))
