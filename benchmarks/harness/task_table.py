"""The recorded times of one run's tasks, in columns."""

from typing import Self

import msgspec

from benchmarks.workloads.shapes import Shape, list_sinks
from benchmarks.workloads.workflow import Workflow
from caravel.client.critical_path import CriticalPath
from caravel.protocol.client_messages import TaskInfo
from caravel.protocol.identifiers import get_worker_address


class TaskTable(msgspec.Struct):
    """Times are whole milliseconds since `submitted_at`, a Unix time. Indices are the engine's."""

    submitted_at: float
    worker_addresses: list[str]
    worker_indices: list[int]
    inputs: Shape
    sizes: list[int]
    nominal_ms: list[int]  # The duration that the workflow gives the task.
    fetch_ms: list[int]  # The fetch ends when the task starts.
    ready_ms: list[int]
    started_ms: list[int]
    finished_ms: list[int]
    committed_ms: list[int]
    repeated_indices: list[int]  # The task or one of its inputs was lost.
    restored_indices: list[int]  # Their commit time can be that of the restore.
    path: list[tuple[int | None, str, float]]  # Each segment's task index, phase and seconds.
    executor_wait_ms: list[int] = []  # Empty for a release that does not record it.

    @classmethod
    def from_tasks(
        cls, tasks: list[TaskInfo], path: CriticalPath, submitted_at: float, workflow: Workflow
    ) -> Self:
        def list_times_ms(name: str) -> list[int]:
            return [round(1e3 * (getattr(task, name) - submitted_at)) for task in tasks]

        addresses = [get_worker_address(task.worker) for task in tasks]
        worker_indices = {address: index for index, address in enumerate(dict.fromkeys(addresses))}
        inputs = [task.inputs for task in tasks]
        return cls(
            submitted_at=submitted_at,
            worker_addresses=list(worker_indices),
            worker_indices=[worker_indices[address] for address in addresses],
            inputs=inputs,
            sizes=[task.size for task in tasks],
            nominal_ms=[
                round(1e3 * workflow.durations_s[index])
                for index in match_tasks(inputs, workflow.shape)
            ],
            fetch_ms=[round(1e3 * (task.fetch_s or 0)) for task in tasks],
            ready_ms=list_times_ms("ready_at"),
            started_ms=list_times_ms("started_at"),
            finished_ms=list_times_ms("finished_at"),
            committed_ms=list_times_ms("committed_at"),
            repeated_indices=[
                task.index
                for task in tasks
                if task.loss_count or any(tasks[index].restore_count for index in task.inputs)
            ],
            restored_indices=[task.index for task in tasks if task.restore_count],
            path=[(item.task_index, item.phase, item.duration_s) for item in path.segments],
            executor_wait_ms=[round(1e3 * task.executor_wait_s) for task in tasks]
            if hasattr(tasks[0], "executor_wait_s")
            else [],
        )

    def get_worker_address(self, task_index: int) -> str:
        return self.worker_addresses[self.worker_indices[task_index]]

    def find_last_input(self, task_index: int) -> int | None:
        return max(self.inputs[task_index], key=self.committed_ms.__getitem__, default=None)


def match_tasks(engine_shape: Shape, shape: Shape) -> list[int]:
    """Return each task's index in `shape`. The engine keeps the order of outputs and of inputs."""
    indices = dict(zip(list_sinks(engine_shape), list_sinks(shape), strict=True))
    for index in reversed(range(len(shape))):
        indices.update(zip(engine_shape[index], shape[indices[index]], strict=True))
    return [indices[index] for index in range(len(shape))]
