"""Merges each task with the groups of its inputs, depth by depth.

It reads only the edges, since durations and sizes are unknown at submission. A group's width at a
depth is the number of slots that its tasks of that depth need. See journal/graph-partition.md.
"""

from collections.abc import Sequence

from caravel.graph.partition.packing import GroupPacker
from caravel.graph.partition.task_groups import Rows, TaskGroups
from caravel.protocol.limits import MAX_GROUP_WIDTH, MAX_NARROW_DEGREE


def partition_graph(
    input_indices: Rows, successor_indices: Rows, slot_counts: Sequence[int]
) -> list[int]:
    """Return each task's group. Groups are numbered from 0 in the order of their first tasks."""
    depths: list[int] = []
    for row in input_indices:
        depths.append(max(map(depths.__getitem__, row)) + 1 if row else 0)
    order = sorted(range(len(depths)), key=depths.__getitem__)
    groups = TaskGroups(len(depths))
    reader_counts = list(map(len, successor_indices))
    for task_index in order:
        width = min(slot_counts[task_index], MAX_GROUP_WIDTH)
        _add_task(
            groups, task_index, depths[task_index], width, input_indices[task_index], reader_counts
        )
    GroupPacker(groups, input_indices, successor_indices, depths).pack_groups(order)
    numbers: dict[int, int] = {}
    roots = map(groups.find_root, range(len(depths)))
    return [numbers.setdefault(root, len(numbers)) for root in roots]


def _add_task(
    groups: TaskGroups,
    task_index: int,
    depth: int,
    width: int,
    inputs: Sequence[int],
    reader_counts: Sequence[int],
) -> None:
    """Merge the task with the groups of its inputs, or let it start a group."""
    if len(inputs) > MAX_NARROW_DEGREE:
        groups.create_group(task_index, depth, MAX_GROUP_WIDTH)
        return
    input_counts: dict[int, int] = {}  # By root. Broadcasts reach every group anyway.
    for input_index in inputs:
        if reader_counts[input_index] <= MAX_NARROW_DEGREE:
            root = groups.find_root(input_index)
            input_counts[root] = input_counts.get(root, 0) + 1
    roots = _select_roots(groups, input_counts, depth, width) if input_counts else []
    local_count, remote_count, remote_share = sum(map(input_counts.__getitem__, roots)), 0, 0.0
    if len(roots) < len(input_counts):
        for input_index in inputs:
            reader_count = reader_counts[input_index]
            if reader_count <= MAX_NARROW_DEGREE and groups.find_root(input_index) not in roots:
                remote_count += 1
                remote_share += 1 / reader_count  # Neighbors in one group share the transfer.
    if local_count > remote_share:
        groups.add_task(groups.merge_groups(roots), task_index, depth, width)
        return
    # The width stands for the use of the link, so no group gets several joins of remote inputs.
    is_broadcast = reader_counts[task_index] > MAX_NARROW_DEGREE
    link_width = MAX_GROUP_WIDTH if is_broadcast else min(remote_count, MAX_GROUP_WIDTH)
    groups.create_group(task_index, depth, max(width, link_width))


def _select_roots(
    groups: TaskGroups, input_counts: dict[int, int], depth: int, width: int
) -> list[int]:
    """Return groups that fit together with the task, and that have many of its inputs."""
    if len(input_counts) == 1:
        [root] = input_counts
        return [root] if groups.get_width(root, depth) + width <= MAX_GROUP_WIDTH else []
    candidates = sorted(input_counts, key=input_counts.__getitem__, reverse=True)
    best_roots: list[int] = []
    best_count, candidate_count = 0, sum(input_counts.values())
    # A full group with the most inputs may exclude several small ones that have more together.
    while candidate_count > best_count:
        roots: list[int] = []
        skipped_roots, free_width = [], MAX_GROUP_WIDTH - width
        for root in candidates:
            root_width = groups.get_width(root, depth)
            if root_width <= free_width and groups.can_merge([*roots, root], MAX_GROUP_WIDTH):
                roots.append(root)
                free_width -= root_width
            elif root_width + width <= MAX_GROUP_WIDTH:
                skipped_roots.append(root)
        if (count := sum(map(input_counts.__getitem__, roots))) > best_count:
            best_roots, best_count = roots, count
        candidates = skipped_roots
        candidate_count = sum(map(input_counts.__getitem__, candidates))
    return best_roots
