"""Orders the tasks of a fold so that few outputs wait for their consumers."""

from collections.abc import Sequence

# A graph keeps the order of its arguments unless a task's inputs differ in depth by this much.
MIN_DEPTH_DIFFERENCE = 8


def sort_deepest_first(
    input_indices: Sequence[list[int]], output_indices: Sequence[int]
) -> list[int] | None:
    """Return a depth-first order that begins with each task's deepest input, or None for no change.

    In argument order, `total = add.bind(load.bind(i), total)` has all loads before any addition.
    """
    depths: list[int] = []
    is_unbalanced = False
    for row in input_indices:
        depths.append(max(map(depths.__getitem__, row)) + 1 if row else 0)
        if len(row) > 1 and depths[-1] - depths[row[0]] > MIN_DEPTH_DIFFERENCE:
            is_unbalanced = True
    if not is_unbalanced:
        return None
    sorted_indices: dict[int, None] = {}
    stack = [(index, False) for index in reversed(output_indices)]
    while stack:
        task_index, has_inputs = stack.pop()
        if has_inputs or not (row := input_indices[task_index]):
            sorted_indices[task_index] = None
        elif task_index not in sorted_indices:
            stack.append((task_index, True))
            stack += [(index, False) for index in reversed(row)]
            stack.append((max(row, key=depths.__getitem__), False))
    return list(sorted_indices)
