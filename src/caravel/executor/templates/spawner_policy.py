"""Decides when a spawner spends memory on cheaper forks. See journal/idle-memory.md.

That memory is needed once per machine, and the savings grow with the machine's worker count.
"""

from caravel.protocol import limits

# Huge pages are a second copy of the template's heap. They save 5 ms per fork of a large heap, and
# 0.6 ms per fork of a small one.
LARGE_HEAP_SIZE = 48 * limits.MIB
_LARGE_HEAP_COLLAPSE_FORK_COUNT = 4
_SMALL_HEAP_COLLAPSE_FORK_COUNT = 256
_MAX_WORKER_COUNT = 30


class SpawnerPolicy:
    def __init__(self) -> None:
        self.has_large_heap = False
        self._worker_pids: set[int] = set()
        self.fork_count = 0

    def record_worker(self, pid: int) -> None:
        if len(self._worker_pids) < _MAX_WORKER_COUNT:
            self._worker_pids.add(pid)

    def count_fork(self) -> bool:
        """Return whether the heap should now be in huge pages."""
        self.fork_count += 1
        if self.has_large_heap:
            return self.fork_count >= _LARGE_HEAP_COLLAPSE_FORK_COUNT
        return self.fork_count * self._get_worker_count() >= _SMALL_HEAP_COLLAPSE_FORK_COUNT

    def get_client_start_count(self) -> int:
        """Return after how many starts a client gets a spawner."""
        start_count = limits.MAX_CLIENT_SPAWNER_START_COUNT // self._get_worker_count()
        return max(start_count, limits.MIN_CLIENT_SPAWNER_START_COUNT)

    def get_idle_timeout_s(self) -> float:
        """Return that of a clone or a client's spawner."""
        return limits.SPAWNER_IDLE_TIMEOUT_PER_WORKER_S * self._get_worker_count()

    def _get_worker_count(self) -> int:
        return len(self._worker_pids) or 1
