"""What follows from a run's partition into groups, and from its edges."""

from collections import Counter

from caravel.protocol.task_graph import TaskGraph


class RunGroups:
    """Each list has one item per task. A group's first tasks are those with no input from it."""

    def __init__(self, graph: TaskGraph) -> None:
        self.group_indices: list[int] = []
        self.local_input_counts: list[int] = []  # Of the inputs from its group.
        # Its descendants in its group, each divided among the inputs that it has there.
        self.later_counts: list[float] = []
        # The last task of its chain: a join of the group reads that one, or no task of the group.
        self.chain_ends: list[int] = []
        self.first_task_counts: Counter[int] = Counter()  # By group index.
        self._graph = graph

    def add_tasks(self, task_indices: range) -> None:
        """Cover the run's next tasks, which include the whole of each of their groups."""
        group_indices, input_counts = self.group_indices, self.local_input_counts
        later_counts, chain_ends = self.later_counts, self.chain_ends
        group_indices += map(self._graph.get_group_index, task_indices)
        input_counts += [0] * len(task_indices)
        later_counts += [0.0] * len(task_indices)
        chain_ends += task_indices
        sources, targets = [], []  # Of the edges within groups.
        for index in task_indices:
            for successor in self._graph.get_successors(index):
                if group_indices[successor] == group_indices[index]:
                    input_counts[successor] += 1
                    sources.append(index)
                    targets.append(successor)
        for index, successor in zip(reversed(sources), reversed(targets), strict=True):
            input_count = input_counts[successor]
            later_counts[index] += (1 + later_counts[successor]) / input_count
            chain_ends[index] = index if input_count > 1 else chain_ends[successor]
        self.first_task_counts.update(
            [group_indices[index] for index in task_indices if not input_counts[index]]
        )
