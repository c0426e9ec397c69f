"""Notices a hung disk on the leader, whose followers would commit without it indefinitely."""

import time

from caravel.raft.node import RaftNode
from caravel.store.history.run_history import RunHistory

DISK_TIMEOUT_S = 5.0
# A search, a large deletion or a rebuild of the indices can take long on a sound disk.
SCAN_TIMEOUT_S = 60.0


class DiskWatchdog:
    """Each timeout starts anew with a term, since every replica's disk may be slow."""

    def __init__(self, raft: RaftNode, history: RunHistory) -> None:
        self._raft = raft
        self._history = history
        self._start_time = self._sync_time = time.monotonic()
        self._durable_index = raft.durable_index

    def detect_hang(self) -> bool:
        now, durable_index = time.monotonic(), self._raft.durable_index
        if durable_index != self._durable_index or durable_index >= self._raft.applied_index:
            self._durable_index, self._sync_time = durable_index, now
        read_duration_s, scan_duration_s = self._history.measure_call_durations_s()
        term_duration_s = now - self._start_time
        return (
            now - self._sync_time > DISK_TIMEOUT_S
            or min(read_duration_s, term_duration_s) > DISK_TIMEOUT_S
            or min(scan_duration_s, term_duration_s) > SCAN_TIMEOUT_S
        )
