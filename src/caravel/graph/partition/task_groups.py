"""Disjoint sets of tasks, each with its width at every depth."""

from collections.abc import Sequence

Rows = Sequence[Sequence[int]]  # By task index: its inputs, or its successors.


class TaskGroups:
    """A group is identified by its root, which is one of its tasks and changes in a merge."""

    def __init__(self, task_count: int) -> None:
        self._parents = list(range(task_count))
        self._widths: dict[int, dict[int, int]] = {}  # By root, then by depth.
        # Widths only grow, so a refusal is final. That keeps the time linear in deep graphs.
        self._refused_merges: set[tuple[int, ...]] = set()

    def find_root(self, task_index: int) -> int:
        parents = self._parents
        while (parent := parents[task_index]) != task_index:
            parents[task_index] = parents[parent]
            task_index = parent
        return task_index

    def get_width(self, root: int, depth: int) -> int:
        return self._widths[root].get(depth, 0)

    def get_peak_width(self, root: int) -> int:
        return max(self._widths[root].values())

    def count_depths(self, root: int) -> int:
        return len(self._widths[root])

    def create_group(self, task_index: int, depth: int, width: int) -> None:
        self._widths[task_index] = {depth: width}

    def add_task(self, root: int, task_index: int, depth: int, width: int) -> None:
        self._parents[task_index] = root
        widths = self._widths[root]
        widths[depth] = widths.get(depth, 0) + width

    def can_merge(self, roots: Sequence[int], max_width: int) -> bool:
        """Return whether the last of `roots` fits with the others, which fit together."""
        if len(roots) == 1:
            return True
        if (key := (max_width, *roots)) in self._refused_merges:
            return False
        *other_widths, last_widths = all_widths = [self._widths[root] for root in roots]
        is_last_small = len(last_widths) <= sum(map(len, other_widths))
        for depths in [last_widths] if is_last_small else other_widths:
            for depth in depths:
                total_width = 0
                for widths in all_widths:
                    total_width += widths.get(depth, 0)
                if total_width > max_width:
                    self._refused_merges.add(key)
                    return False
        return True

    def merge_groups(self, roots: Sequence[int]) -> int:
        """Return the root of the merged group."""
        if len(roots) == 1:
            return roots[0]
        merged_root = max(roots, key=self.count_depths)
        for root in roots:
            if root != merged_root:
                for depth, width in self._widths.pop(root).items():
                    self.add_task(merged_root, root, depth, width)
        return merged_root
