"""The tasks that wait for their inputs or for a slot, and the executors that they will need."""

import time
from collections import Counter
from collections.abc import Iterator

from caravel.protocol.identifiers import RunId
from caravel.protocol.tasks import TaskSpec
from caravel.worker.execution.executor_connection import ExecutorKey

# The scheduler does not report every task that it drops.
_EXPIRY_S = 2.0
# A task further back in the queue often moves to another worker.
_LOOKAHEAD_COUNT = 1


class UpcomingTasks:
    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        # By the identity of the spec, oldest first. The float is a time of expiry.
        self.entries: dict[int, tuple[TaskSpec, ExecutorKey, float]] = {}

    def add_task(self, spec: TaskSpec, key: ExecutorKey) -> None:
        self.entries[id(spec)] = spec, key, time.monotonic() + _EXPIRY_S

    def remove_task(self, spec: TaskSpec) -> None:
        self.entries.pop(id(spec), None)

    def remove_run(self, run_id: RunId) -> None:
        self.entries = {key: item for key, item in self.entries.items() if item[0].run_id != run_id}

    def group_tasks(self, max_count: int) -> dict[ExecutorKey, list[TaskSpec]]:
        """Return the oldest tasks."""
        now = time.monotonic()
        self.entries = {key: item for key, item in self.entries.items() if item[2] > now}
        groups: dict[ExecutorKey, list[TaskSpec]] = {}
        for spec, key, _ in list(self.entries.values())[:max_count]:
            groups.setdefault(key, []).append(spec)
        return groups

    def iterate_unserved_tasks(
        self, executor_counts: Counter[ExecutorKey], busy_counts: Counter[ExecutorKey]
    ) -> Iterator[TaskSpec]:
        """Yield a task for each executor to start. The counts include those that are starting."""
        groups = self.group_tasks(max(self._slot_count - busy_counts.total(), 0) + _LOOKAHEAD_COUNT)
        task_count = sum(map(len, groups.values()))
        queued_count = max(task_count + busy_counts.total() - self._slot_count, 0)
        for key, specs in groups.items():
            # A task that waits for a slot also gets its executor, if that has the same key.
            reused_count = min(queued_count, len(specs)) * busy_counts[key] // self._slot_count
            needed_count = min(busy_counts[key] + len(specs) - reused_count, self._slot_count)
            yield from specs[::-1][: max(needed_count - executor_counts[key], 0)]
