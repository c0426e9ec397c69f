"""Orders the tasks of a fold so that few outputs wait for their consumers."""

from collections.abc import Container, Sequence

# A graph keeps the order of its arguments unless a task's inputs differ in depth by this much.
MIN_DEPTH_DIFFERENCE = 8


def _compute_depths(
    input_indices: Sequence[list[int]], item_reader_indices: Container[int] = ()
) -> tuple[list[int], bool]:
    """Return each task's depth, and whether some task's first input is far from its deepest."""
    depths: list[int] = []
    has_difference = False
    wide_row, wide_depth = list[int](), 0  # The readers of an exchange share their row.
    for index, row in enumerate(input_indices):
        if len(row) < 2:
            depths.append(depths[row[0]] + 1 if row else 0)
            continue
        if row is not wide_row:
            wide_row, wide_depth = row, max(map(depths.__getitem__, row)) + 1
        has_difference |= wide_depth - depths[row[0]] > MIN_DEPTH_DIFFERENCE
        depths.append(wide_depth + (index in item_reader_indices))
    return depths, has_difference


def is_unbalanced(input_indices: Sequence[list[int]], item_reader_indices: Container[int]) -> bool:
    """Return whether to sort. An item is between each of `item_reader_indices` and its inputs."""
    return _compute_depths(input_indices, item_reader_indices)[1]


def sort_deepest_first(
    input_indices: Sequence[list[int]], output_indices: Sequence[int]
) -> list[int] | None:
    """Return a depth-first order that begins with each task's deepest input, or None for no change.

    In argument order, `total = add.bind(load.bind(i), total)` has all loads before any addition.
    """
    depths, has_difference = _compute_depths(input_indices)
    if not has_difference:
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
