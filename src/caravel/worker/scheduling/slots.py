"""Slot accounting."""

from caravel.worker.scheduling.tasks import LocalTask


class Slots:
    """A slot runs a task, or is reserved for a short time around a fetch or a commit.

    A reservation keeps the worker from accepting more than it can start. It expires, so a task
    that waits for a lost input or a stalled shard holds no slot.
    """

    def __init__(self, slot_count: int) -> None:
        self.count = slot_count
        self.expiry_times: dict[LocalTask, float | None] = {}

    def count_free(self) -> int:
        return self.count - len(self.expiry_times)

    def occupy(self, task: LocalTask, expiry_time: float | None = None) -> None:
        self.expiry_times[task] = expiry_time

    def release(self, task: LocalTask) -> None:
        self.expiry_times.pop(task, None)

    def release_expired(self, now: float) -> None:
        for task, expiry_time in list(self.expiry_times.items()):
            if expiry_time is not None and expiry_time <= now:
                del self.expiry_times[task]
