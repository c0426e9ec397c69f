"""Partitions the tasks of each pool and set of resources as a graph of their own."""

from collections.abc import Sequence

from caravel.graph.partition.merging import partition_graph
from caravel.graph.partition.task_groups import Rows
from caravel.protocol.plan import TaskTemplate


def partition_by_need(
    input_indices: Rows,
    successor_indices: Rows,
    templates: Sequence[TaskTemplate],
    template_indices: Sequence[int],
) -> list[int]:
    """Return each task's group. No group has tasks with different pools or resources."""
    slot_counts = [templates[index].cpu_count for index in template_indices]
    keys = [template.get_selector() for template in templates]
    if set(keys) == {(None, ())}:
        return partition_graph(input_indices, successor_indices, slot_counts)
    subgraphs: dict[object, list[int]] = {}
    for task_index, template_index in enumerate(template_indices):
        subgraphs.setdefault(keys[template_index], []).append(task_index)
    group_keys = [(0, 0)] * len(template_indices)
    for task_indices in subgraphs.values():
        positions = {index: position for position, index in enumerate(task_indices)}
        inputs, successors = (
            [[positions[x] for x in rows[index] if x in positions] for index in task_indices]
            for rows in (input_indices, successor_indices)
        )
        if templates[template_indices[task_indices[0]]].resources:
            groups = _group_chains(inputs, successors)
        else:
            groups = partition_graph(inputs, successors, [slot_counts[x] for x in task_indices])
        for task_index, group_index in zip(task_indices, groups, strict=True):
            group_keys[task_index] = task_indices[0], group_index
    numbers: dict[tuple[int, int], int] = {}
    return [numbers.setdefault(key, len(numbers)) for key in group_keys]


def _group_chains(input_indices: Rows, successor_indices: Rows) -> list[int]:
    """A worker may have one unit of a resource, so a group of its tasks has a width of one."""
    groups: list[int] = []
    for task_index, row in enumerate(input_indices):
        chained_indices = [index for index in row if len(successor_indices[index]) == 1]
        groups.append(groups[chained_indices[0]] if chained_indices else task_index)
    return groups
