"""Chooses the peers that copy the needed outputs of a draining worker."""

from collections import Counter
from collections.abc import Callable, Iterator

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import MIB
from caravel.protocol.placement import Load
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import HandOver, Ownership

# A peer adopts a batch as a whole, so a notice that ends early loses little that was copied.
BATCH_SIZE = 16 * MIB
RATE_INTERVAL_S = 1.0
IDLE_RATE_SHARE = 0.25  # Of the best rate during this drain.
MAX_STALL_S = 10.0

_Assignments = dict[tuple[RunId, int, int], WorkerId]
"""The recipients, by run, task index and generation."""


def _split_into_batches(outputs: list[OutputReference]) -> Iterator[list[OutputReference]]:
    batch: list[OutputReference] = []
    size = 0
    for output in outputs:
        batch.append(output)
        if (size := size + output.size) >= BATCH_SIZE:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


class HandOvers:
    """Spreads the outputs over the sampled peers, so that the uplink is the only limit.

    An output gets another peer only if the uplink is idle, or no output has been adopted for long.
    """

    def __init__(self, get_sent_size: Callable[[], int], now: float) -> None:
        self._get_sent_size = get_sent_size
        self._assignments: dict[int, _Assignments] = {}  # By shard index.
        self._assigned_sizes = Counter[WorkerId]()
        self._failure_counts = Counter[WorkerId]()
        self._sample_start = now, get_sent_size()
        self._best_rate = 0.0
        self._progress_time = now

    def assign_outputs(self, shard_index: int, ownership: Ownership, now: float) -> list[HandOver]:
        needed_keys = {
            (run_id, output.task_index, output.generation)
            for run_id, outputs in ownership.needed_outputs.items()
            for output in outputs
        }
        previous = self._assignments.get(shard_index, {})
        self._assignments[shard_index] = {x: y for x, y in previous.items() if x in needed_keys}
        if len(self._assignments[shard_index]) < len(previous):
            self._progress_time = now
        if self._is_stalled(now):
            for assignments in self._assignments.values():
                self._failure_counts.update(set(assignments.values()))
                assignments.clear()
        assignments, messages = self._assignments[shard_index], []
        for run_id, outputs in ownership.needed_outputs.items() if ownership.loads else ():
            outputs = [
                x for x in outputs if (run_id, x.task_index, x.generation) not in assignments
            ]
            for batch in _split_into_batches(outputs):
                peer_id = self._select_peer(ownership.loads, sum([x.size for x in batch]))
                assignments.update({(run_id, x.task_index, x.generation): peer_id for x in batch})
                messages.append(HandOver(run_id, peer_id, batch))
                self._progress_time = now
        return messages

    def _is_stalled(self, now: float) -> bool:
        start_time, start_size = self._sample_start
        if now - start_time < RATE_INTERVAL_S:
            return False
        self._sample_start = now, self._get_sent_size()
        rate = (self._sample_start[1] - start_size) / (now - start_time)
        self._best_rate = max(self._best_rate, rate)
        is_idle = rate <= IDLE_RATE_SHARE * self._best_rate
        return now - self._progress_time >= (RATE_INTERVAL_S if is_idle else MAX_STALL_S)

    def _select_peer(self, loads: list[Load], size: int) -> WorkerId:
        def rank_peer(load: Load) -> tuple[int, bool, int, int, int]:
            assigned_size = self._assigned_sizes[load.worker_id]
            free_size = load.memory_limit - load.stored_size - assigned_size - size
            failure_count = self._failure_counts[load.worker_id]
            return failure_count, load.is_slow, max(-free_size, 0), assigned_size, -free_size

        peer_id = min(loads, key=rank_peer).worker_id
        self._assigned_sizes[peer_id] += size
        return peer_id
