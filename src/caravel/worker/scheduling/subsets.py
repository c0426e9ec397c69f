"""The shards in whose subsets this worker is. See journal/worker-subsets.md.

A shard places most tasks on its subset, and only those workers keep their loads fresh there. Every
worker stays registered with every shard, which borrows it for a wide run or a rare need.
"""

import math

from xxhash import xxh3_64_intdigest

from caravel.protocol.identifiers import WorkerId

SUBSETS_PER_WORKER = 4
MIN_SUBSET_SIZE = 32  # So a small pool, or the few workers with a resource, are in every subset.
# An idle worker sends no more heartbeats outside its subsets than it would to this many shards.
IDLE_POLLED_SHARD_COUNT = 12


class SubsetMembership:
    """By rendezvous hashing, so an added shard takes only its share of each other subset."""

    def __init__(self, worker_id: WorkerId) -> None:
        self.shard_indices: list[int] = []
        self._worker_id = worker_id
        self._worker_counts: dict[int, int] = {}  # By shard index.
        self._ranks: dict[int, int] = {}  # Likewise.

    def set_worker_count(self, shard_index: int, worker_count: int) -> list[int]:
        """Record `Ownership.worker_count`, and return the shards whose subset that changes."""
        if self._worker_counts.get(shard_index) == worker_count:
            return []
        self._worker_counts[shard_index] = worker_count
        if shard_index not in self._ranks:
            key = self._worker_id.encode()
            indices = sorted(self._worker_counts, key=lambda x: xxh3_64_intdigest(key, seed=x))
            self._ranks = {index: rank for rank, index in enumerate(indices)}
        previous_indices, shard_count = self.shard_indices, len(self._ranks)
        self.shard_indices = [
            index
            for index, rank in self._ranks.items()
            if rank < SUBSETS_PER_WORKER
            or rank * self._worker_counts[index] < MIN_SUBSET_SIZE * shard_count
        ]
        return sorted(set(previous_indices).symmetric_difference(self.shard_indices))

    def compute_idle_factor(self, shard_index: int) -> int:
        """Return `Heartbeat.idle_factor`. Shard 0 lists the workers for `caravel nodes`."""
        if shard_index == 0 or shard_index in self.shard_indices:
            return 1
        return math.ceil(len(self._ranks) / IDLE_POLLED_SHARD_COUNT)
