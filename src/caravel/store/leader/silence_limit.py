"""How long the leader waits for a silent worker. See journal/congestion-and-suspicion.md."""

from collections.abc import Callable

from caravel.protocol.identifiers import WorkerId

# A worker that owns a task is never silent for this long, unless it or its link is overloaded.
LATE_TICK_COUNT = 15
ACTIVE_SILENCE_TICK_COUNT = 20
MAX_SILENCE_TICK_COUNT = 160
_MARGIN_FACTOR = 3
_RECORD_TICK_COUNT = 100
_MIN_LATE_WORKER_COUNT = 2
_MIN_LATE_WORKER_SHARE = 0.01


class SilenceLimit:
    """Rises while several workers prove to be late but alive, as under congestion.

    Workers that stay silent, or one that pauses, do not raise it.
    """

    def __init__(self) -> None:
        self.tick_count = ACTIVE_SILENCE_TICK_COUNT
        self._now = 0
        self._late_workers: dict[WorkerId, tuple[int, int]] = {}  # Silent ticks, and when.
        self._returned_workers: dict[WorkerId, tuple[int, int]] = {}

    def record_silence(self, worker_id: WorkerId, silent_tick_count: int) -> None:
        self._late_workers[worker_id] = silent_tick_count, self._now

    def record_starvation(self, worker_id: WorkerId) -> None:
        """The worker reports a short delay, which warns of longer ones before any is seen."""
        self._returned_workers.setdefault(worker_id, (LATE_TICK_COUNT, self._now))

    def update_limit(self, worker_count: int, is_responsive: Callable[[WorkerId], bool]) -> None:
        """Call once per tick."""
        self._now += 1
        for worker_id, (tick_count, recorded_at) in list(self._late_workers.items()):
            if is_responsive(worker_id):
                self._returned_workers[worker_id] = tick_count, self._now
            elif self._now - recorded_at < _RECORD_TICK_COUNT:
                continue
            del self._late_workers[worker_id]
        self._returned_workers = {
            worker_id: (tick_count, recorded_at)
            for worker_id, (tick_count, recorded_at) in self._returned_workers.items()
            if self._now - recorded_at < _RECORD_TICK_COUNT
        }
        tick_counts = sorted(tick_count for tick_count, _ in self._returned_workers.values())
        rank = max(_MIN_LATE_WORKER_COUNT, int(_MIN_LATE_WORKER_SHARE * worker_count))
        self.tick_count = ACTIVE_SILENCE_TICK_COUNT
        if len(tick_counts) >= rank:
            self.tick_count = min(_MARGIN_FACTOR * tick_counts[-rank], MAX_SILENCE_TICK_COUNT)
