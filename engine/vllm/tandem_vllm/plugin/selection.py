"""Selects which of a request's objects the node gets."""

from bisect import bisect_left
from dataclasses import replace

from ..layout import Group, SnapshotSchedule


class ExportSelection:
    def __init__(
        self, groups: list[Group], next_indexes: list[int], restore_position: int, schedule: SnapshotSchedule
    ) -> None:
        self._groups = groups
        self.schedule = schedule
        # The node ignores a group's objects before this index.
        self.next_indexes = next_indexes
        # The positions of the snapshots for which windows are saved. It grows as far as objects are offered.
        self._window_ends = [restore_position]
        # The position of the latest recurrent state that was selected.
        self.state_position = restore_position

    def set_spacing(self, spacing: int, computed_count: int) -> None:
        if spacing != self.schedule.spacing:
            self.schedule = replace(self.schedule, spacing=spacing)
            del self._window_ends[max(1, bisect_left(self._window_ends, computed_count)) :]

    def is_in_due_window(self, group_index: int, object_index: int) -> bool:
        """Report whether a due snapshot needs the object. vLLM offers a window's objects long before its end."""
        tokens_per_object, window_object_count = self._groups[group_index]
        position = (object_index + 1) * tokens_per_object
        while self._window_ends[-1] < position:
            self._window_ends.append(self.schedule.get_next_position(self._window_ends[-1]))
        window_end = self._window_ends[bisect_left(self._window_ends, position)]
        return position > window_end - window_object_count * tokens_per_object

    def is_state_due(self, position: int) -> bool:
        """vLLM has recurrent state only at some restore points, so the first one at or after a due one is saved."""
        is_restore_point = position % self.schedule.restore_interval == 0
        return is_restore_point and position >= self.schedule.get_next_position(self.state_position)
