"""The clock and the network, as the scheduler sees them."""

from collections.abc import Callable
from typing import Protocol

from caravel.protocol.worker_messages import WorkerToStore


class SchedulerHost(Protocol):
    """No method calls back into the scheduler before it returns."""

    def get_time(self) -> float:
        """Return monotonic seconds."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...

    def send_to_store(self, shard_index: int, message: WorkerToStore) -> None:
        """Send in order on the current leader connection, or drop `message` if there is none."""
