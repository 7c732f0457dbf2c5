"""Groups, restore points and snapshots, as in engine/remote/README.md."""

import math
from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from .messages import Message

OFFSET_SIZE = 8


class Group(NamedTuple):
    tokens_per_object: int
    # It is 0 for a group whose objects are all kept.
    window_object_count: int


class Write(NamedTuple):
    """Consecutive objects of a group, in consecutive slots of its part of the staging memory."""

    group_index: int
    object_index: int
    object_count: int
    slot_index: int


def compute_restore_interval(groups: Iterable[Group]) -> int:
    """Return the tokens between two positions at which an object of each group ends."""
    return math.lcm(*(group.tokens_per_object for group in groups))


def list_restorable_indexes(restore: Message, groups: list[Group]) -> list[range]:
    """Return the indexes of each group's objects in a start or located message."""
    ranges = []
    lists: list[Message] = restore.get("objects") or [{} for _ in groups]
    for group, objects in zip(groups, lists, strict=True):
        if group.window_object_count:
            end = restore.get("restore_position", 0) // group.tokens_per_object
        else:
            end = len(objects.get("offsets", b"")) // OFFSET_SIZE
        ranges.append(range(objects.get("first_index", 0), end))
    return ranges


@dataclass
class SnapshotSchedule:
    restore_interval: int
    spacing: int
    positions: list[int]

    def get_next_position(self, previous_position: int) -> int:
        index = bisect_right(self.positions, previous_position)
        return min([previous_position + (self.spacing or self.restore_interval), *self.positions[index : index + 1]])
