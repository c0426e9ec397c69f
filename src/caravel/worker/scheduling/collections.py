"""The waiting joins whose inputs this worker fetches early, and the bytes that they reserve."""

from dataclasses import dataclass

from caravel.protocol.identifiers import RunId


@dataclass(slots=True)
class _Reservation:
    size: int
    uncommitted_size: int


class Collections:
    """Loads include both sums, so that other joins and tasks go elsewhere."""

    def __init__(self) -> None:
        self.reserved_size = 0  # Of the joins' remote inputs.
        self.uncommitted_size = 0  # Of those that it cannot request yet.
        self._reservations: dict[RunId, dict[int, _Reservation]] = {}  # Then by join.

    def set_join(self, run_id: RunId, join_index: int, size: int) -> None:
        self.remove_join(run_id, join_index)
        if not size:
            return
        self._reservations.setdefault(run_id, {})[join_index] = _Reservation(size, size)
        self.reserved_size += size
        self.uncommitted_size += size

    def record_inputs(self, run_id: RunId, join_index: int, size: int) -> None:
        if reservation := self._reservations.get(run_id, {}).get(join_index):
            size = min(size, reservation.uncommitted_size)
            reservation.uncommitted_size -= size
            self.uncommitted_size -= size

    def remove_join(self, run_id: RunId, join_index: int) -> None:
        if reservation := self._reservations.get(run_id, {}).pop(join_index, None):
            self.reserved_size -= reservation.size
            self.uncommitted_size -= reservation.uncommitted_size

    def remove_run(self, run_id: RunId) -> None:
        for join_index in list(self._reservations.get(run_id, ())):
            self.remove_join(run_id, join_index)
        self._reservations.pop(run_id, None)
