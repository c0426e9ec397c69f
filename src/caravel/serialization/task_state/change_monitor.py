"""Keeps the total cost of comparing an object graph at each `bind` linear."""

from caravel.protocol.code_limits import MAX_COMPARISON_COST_PER_BIND, MAX_TOTAL_COMPARISON_COST
from caravel.protocol.errors import GraphError
from caravel.serialization.task_state.snapshot import StateSnapshot

_MIN_COMPARISON_COUNT = 8


class ChangeMonitor:
    """Once a large graph has used up its budget unchanged, compares it at doubling intervals."""

    def __init__(self, snapshot: StateSnapshot) -> None:
        self.has_missed_change = False  # If so, earlier binds may have received an old value.
        self._near, self._far = snapshot.near, snapshot.far
        self._bind_count = self._total_cost = self._skip_count = 0
        self._has_skipped = False

    def is_current(self) -> bool:
        is_near_current = self._near.is_current()
        if self._far is None:
            return is_near_current
        if not is_near_current:
            self.verify_skipped_binds()
            return False
        self._bind_count += 1
        if self._skip_count:
            self._skip_count -= 1
            self._has_skipped = True
            return True
        is_current = self._far.is_current()
        self.has_missed_change |= self._has_skipped and not is_current
        self._has_skipped = False
        if is_current and (cost := self._far.compute_cost()) > MAX_COMPARISON_COST_PER_BIND:
            self._total_cost += cost
            is_over_budget = self._total_cost > MAX_TOTAL_COMPARISON_COST
            if is_over_budget and self._bind_count >= _MIN_COMPARISON_COUNT:
                self._skip_count = self._bind_count
        return is_current

    def verify_skipped_binds(self) -> None:
        """Update `has_missed_change`, and renew the budget."""
        if self._has_skipped and self._far is not None and not self._far.is_current():
            self.has_missed_change = True
        self._has_skipped = False
        self._bind_count = self._total_cost = self._skip_count = 0

    def raise_if_change_was_missed(self) -> None:
        self.verify_skipped_binds()
        if self.has_missed_change:
            raise GraphError(
                "an object was modified after many calls of bind(), and is too large to compare "
                "at each; assign a modified copy instead"
            )
