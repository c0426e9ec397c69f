"""What follows from a run's partition into groups, and from its edges."""

from array import array

from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)


class RunGroups:
    """Each array has one item per task. A group's first tasks are those with no input from it."""

    def __init__(self, graph: TaskGraph) -> None:
        self.group_indices = array("I")
        self.local_input_counts = array("I")  # Of the inputs from its group.
        # Its descendants in its group, each divided among the inputs that it has there.
        self.later_counts = array("d")
        # The last task of its chain: a join of the group reads that one, or no task of the group.
        self.chain_ends = array("I")
        self.first_task_counts = array("I")  # By group index.
        self._graph = graph

    def add_tasks(self, task_indices: range) -> None:
        """Cover the run's next tasks, which include the whole of each of their groups."""
        group_indices, input_counts = self.group_indices, self.local_input_counts
        later_counts, chain_ends = self.later_counts, self.chain_ends
        group_indices.extend(map(self._graph.get_group_index, iterate_in_slices(task_indices)))
        for column in input_counts, later_counts, self.first_task_counts:
            pause_if_due()
            column.frombytes(bytes(column.itemsize * len(task_indices)))
        chain_ends.extend(iterate_in_slices(task_indices))
        sources, targets = array("I"), array("I")  # Of the edges within groups.
        for index in iterate_in_slices(task_indices):
            successors = self._graph.get_successors(index)
            is_wide = len(successors) > MAX_NARROW_DEGREE
            for successor in iterate_in_slices(successors) if is_wide else successors:
                if group_indices[successor] == group_indices[index]:
                    input_counts[successor] += 1
                    sources.append(index)
                    targets.append(successor)
        for index, successor in iterate_in_slices(
            zip(reversed(sources), reversed(targets), strict=True)
        ):
            input_count = input_counts[successor]
            later_counts[index] += (1 + later_counts[successor]) / input_count
            chain_ends[index] = index if input_count > 1 else chain_ends[successor]
        for index in iterate_in_slices(task_indices):
            if not input_counts[index]:
                self.first_task_counts[group_indices[index]] += 1
