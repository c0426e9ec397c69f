"""Converts a keyed graph to the form that Dask schedules best."""

from collections import Counter
from typing import Any

from dask.task_spec import Task, TaskRef

from benchmarks.workloads.workflow import Graph

MIN_FAN_OUT_SIZE = 2


def convert_graph(
    graph: Graph, keys: list[Any], fuses_chains: bool
) -> tuple[dict[Any, Task], list[Any]]:
    """Return the tasks and `keys`, named by depth as the layers of a collection are.

    Dask places a task on a worker that has one of its inputs, so a fan-out would stay on one
    worker until it is stolen. Marking its tasks as data producers distributes them immediately.
    """
    inputs = {key: [item for item in call if type(item) is tuple] for key, call in graph.items()}
    reader_counts = Counter(item for items in inputs.values() for item in items)
    depths: dict[Any, int] = {}
    references: dict[Any, TaskRef] = {}
    chains: dict[Any, list[Task]] = {}
    for key, (function, *arguments) in graph.items():
        input_keys = inputs[key]
        depths[key] = max(map(depths.__getitem__, input_keys), default=0) + 1
        references[key] = TaskRef((f"layer{depths[key]}-{key[0]}", key[1]))
        sibling_count = reader_counts[input_keys[0]] if len(input_keys) == 1 else 0
        task = Task(
            references[key].key,
            function,
            *[references[item] if type(item) is tuple else item for item in arguments],
            _data_producer=sibling_count >= MIN_FAN_OUT_SIZE,
        )
        chains[key] = chains.pop(input_keys[0]) if fuses_chains and sibling_count == 1 else []
        chains[key].append(task)
    tasks = {
        chain[-1].key: Task.fuse(*chain) if len(chain) > 1 else chain[0]
        for chain in chains.values()
    }
    return tasks, [references[key].key for key in keys]
