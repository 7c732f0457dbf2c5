"""One request to vLLM. A sequence needs a further one after an eviction."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from .layout import Write


@dataclass(eq=False)
class Generation:
    number: int
    # The values that the scheduler has: whether the request is paused, and its snapshot spacing.
    controls: tuple[bool, int]
    # vLLM's ID, which is empty until vLLM has the request.
    request_id: str = ""
    reader: asyncio.Task[None] | None = None
    # The objects in the staging memory whose tokens have yet to arrive from vLLM.
    early_writes: deque[Write] = field(default_factory=deque)
    has_output: bool = False
    # Whether the request is paused, and vLLM has reported that none of its steps or exports is in flight.
    is_idle: bool = False
    # Whether no further token of this request will be used.
    is_over: bool = False
    # It is set once vLLM has ended the request and its copies.
    released: asyncio.Event = field(default_factory=asyncio.Event)
