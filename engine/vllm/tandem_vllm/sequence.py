"""The state of an open sequence."""

import time
from dataclasses import dataclass, field

from vllm.v1.request import Request, RequestStatus

from .turn import Turn


@dataclass(eq=False)
class Sequence:
    id: int
    # The context as the node knows it. request can have one more token, because every prefill ends with a sample.
    tokens: list[int]
    limit: int
    stored_block_count: int
    turn: Turn | None = None
    # None while the request is being prepared, and after an eviction.
    request: Request | None = None
    is_preparing: bool = False
    transfer_count: int = 0
    is_finished: bool = False
    # Set once the sequence is closing. It is empty if the node asked for that.
    close_error: str | None = None
    last_token_time: float = field(default_factory=time.monotonic)

    def owes_tokens(self) -> bool:
        return self.close_error is None and not self.is_finished and len(self.tokens) < self.limit

    def has_work(self, tokens_per_block: int) -> bool:
        """Report whether the node waits for a token, or for a block that has yet to be computed."""
        block_count = max(self.stored_block_count, self.count_exportable_tokens() // tokens_per_block)
        owes_blocks = block_count < (len(self.tokens) - 1) // tokens_per_block
        return self.owes_tokens() or (owes_blocks and self.close_error is None and not self.is_finished)

    def count_exportable_tokens(self) -> int:
        if self.request is None or self.request.status != RequestStatus.RUNNING:
            return 0
        return min(self.request.num_computed_tokens, len(self.tokens))
