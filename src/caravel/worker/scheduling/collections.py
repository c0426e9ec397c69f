"""The waiting joins whose inputs this worker fetches early, and the bytes that they reserve."""

from caravel.protocol.identifiers import RunId


class Collections:
    """Loads include both sums, so that other joins and tasks go elsewhere."""

    def __init__(self) -> None:
        self.reserved_size = 0  # Of the joins' remote inputs.
        self.uncommitted_size = 0  # Of those that it cannot request yet.
        self._sizes: dict[RunId, dict[int, tuple[int, int]]] = {}  # Each join's part of both.

    def record_inputs(
        self, run_id: RunId, join_index: int, new_size: int, uncommitted_size: int
    ) -> None:
        """Add `new_size` committed bytes to a join, which still expects `uncommitted_size`."""
        reserved_size, previous_size = self.remove_join(run_id, join_index)
        reserved_size += new_size + uncommitted_size - previous_size
        self._sizes.setdefault(run_id, {})[join_index] = reserved_size, uncommitted_size
        self.reserved_size += reserved_size
        self.uncommitted_size += uncommitted_size

    def remove_join(self, run_id: RunId, join_index: int) -> tuple[int, int]:
        reserved_size, uncommitted_size = self._sizes.get(run_id, {}).pop(join_index, (0, 0))
        self.reserved_size -= reserved_size
        self.uncommitted_size -= uncommitted_size
        return reserved_size, uncommitted_size

    def remove_run(self, run_id: RunId) -> None:
        for join_index in list(self._sizes.get(run_id, ())):
            self.remove_join(run_id, join_index)
        self._sizes.pop(run_id, None)
