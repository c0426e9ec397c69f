"""The tasks and edges of a run: those of its plan, and those of the graphs that tasks returned."""

from array import array
from collections.abc import Callable, Sequence

from caravel.protocol.edge_sets import get_input_bounds, get_successor_bounds
from caravel.protocol.identifiers import BlobId
from caravel.protocol.plan import Plan, TaskTemplate, build_task_seed, unpack_indices
from caravel.protocol.structs import Record
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)


class AddedTask(Record):
    template_index: int
    input_indices: list[int]
    arguments: bytes
    literal_blob_ids: list[BlobId]


class Expansion(Record):
    """A graph that a task returned. Its last task computes the value of `parent_index`."""

    parent_index: int
    tasks: list[AddedTask]
    random_seeds: bytes = b""  # Those of the returned plan.
    group_indices: list[int] = []  # By item of `tasks`, from the returned plan. See `Plan`.
    seed_positions: list[int] = []  # Likewise, without the tasks that stand for inputs.


class TaskGraph:
    """The last task of a returned graph takes over the successors of the task that returned it.

    So after an expansion, an input may have a higher index than its reader.
    """

    def __init__(self, plan: Plan, expansions: Sequence[Expansion] = ()) -> None:
        self._plan = plan
        self._template_indices = array("I", plan.template_indices)
        self._input_starts, self._input_stops = get_input_bounds(plan)
        self._input_indices = unpack_indices(plan.input_indices)
        self._successor_starts, self._successor_stops = get_successor_bounds(plan)
        self._seed_positions = unpack_indices(plan.seed_positions) or range(plan.task_count)
        self._successor_indices = unpack_indices(plan.successor_indices)
        self._argument_offsets = unpack_indices(plan.argument_offsets)
        self._literal_offsets = unpack_indices(plan.literal_offsets)
        self._literal_indices = unpack_indices(plan.literal_indices)
        self._added_tasks: dict[int, AddedTask] = {}
        self._added_seeds: dict[int, bytes] = {}
        pause_if_due()
        self._group_indices = array("I", plan.group_indices or range(plan.task_count))
        self._changed_successors: dict[int, Sequence[int]] = {}
        # Between the first task of a series of expansions and the last, which computes its value.
        self._result_indices: dict[int, int] = {}
        self._origin_indices: dict[int, int] = {}
        self._parent_indices: dict[int, int] = {}
        self.get_template_index: Callable[[int], int] = self._template_indices.__getitem__
        self.output_indices = set(iterate_in_slices(unpack_indices(plan.output_indices)))
        self.durable_indices = self.output_indices.copy()  # Besides the tasks of checkpoints.
        for expansion in expansions:
            pause_if_due()
            self.add_expansion(expansion)

    def get_template(self, task_index: int) -> TaskTemplate:
        return self._plan.templates[self._template_indices[task_index]]

    def get_group_index(self, task_index: int) -> int:
        """Groups are distinct across returned graphs. A stored plan of 0.5.0 has one per task."""
        return self._group_indices[task_index]

    def get_inputs(self, task_index: int) -> Sequence[int]:
        starts, stops = self._input_starts, self._input_stops
        if not self._added_tasks:
            return self._input_indices[starts[task_index] : stops[task_index]]
        if task := self._added_tasks.get(task_index):
            indices: Sequence[int] = task.input_indices
        else:
            indices = self._input_indices[starts[task_index] : stops[task_index]]
        return list(map(self._result_indices.get, indices, indices))

    def count_inputs(self, task_index: int) -> int:
        if task := self._added_tasks.get(task_index):
            return len(task.input_indices)
        return self._input_stops[task_index] - self._input_starts[task_index]

    def get_successors(self, task_index: int) -> Sequence[int]:
        if task_index in self._changed_successors:
            return self._changed_successors[task_index]
        start, stop = self._successor_starts[task_index], self._successor_stops[task_index]
        return self._successor_indices[start:stop]

    def get_arguments(self, task_index: int) -> tuple[bytes, list[BlobId]]:
        """Return the encoded arguments, and the blobs of their literals."""
        if task := self._added_tasks.get(task_index):
            return task.arguments, task.literal_blob_ids
        plan, offsets, blob_ids = self._plan, self._argument_offsets, []
        if plan.literal_blob_ids:
            start, stop = self._literal_offsets[task_index : task_index + 2]
            blob_ids = [plan.literal_blob_ids[index] for index in self._literal_indices[start:stop]]
        return plan.arguments[offsets[task_index] : offsets[task_index + 1]], blob_ids

    def get_random_seed(self, task_index: int) -> bytes:
        """The index of an added task depends on the order of commits, so its seed does not."""
        if task_index in self._plan.task_seeds:
            return self._plan.task_seeds[task_index]
        if task_index in self._added_seeds:
            return self._added_seeds[task_index]
        return build_task_seed(self._plan.random_seeds, self._seed_positions[task_index])

    def get_parent_index(self, task_index: int) -> int | None:
        """Return the task that returned the graph with `task_index`."""
        return self._parent_indices.get(task_index)

    def get_origin_index(self, task_index: int) -> int:
        """Return the first task whose value `task_index` computes."""
        return self._origin_indices.get(task_index, task_index)

    def get_result_index(self, task_index: int) -> int:
        """Return the task that, as far as is known, computes the value of `task_index`."""
        origin_index = self.get_origin_index(task_index)
        return self._result_indices.get(origin_index, origin_index)

    def add_expansion(self, expansion: Expansion) -> None:
        start_index, run_groups = len(self._template_indices), dict[int, int]()
        for group_index in expansion.group_indices or range(len(expansion.tasks)):
            self._group_indices.append(
                run_groups.setdefault(group_index, start_index + len(run_groups))
            )
        positions = expansion.seed_positions or range(len(expansion.tasks))
        for position, task in zip(positions, expansion.tasks, strict=True):
            task_index = len(self._template_indices)
            self._added_seeds[task_index] = build_task_seed(expansion.random_seeds, position)
            self._template_indices.append(task.template_index)
            self._added_tasks[task_index] = task
            self._parent_indices[task_index] = expansion.parent_index
            self._changed_successors[task_index] = []
            for input_index in task.input_indices:
                if not isinstance(successors := self.get_successors(input_index), list):
                    successors = self._changed_successors[input_index] = list(successors)
                successors.append(task_index)
        parent_index, result_index = expansion.parent_index, len(self._template_indices) - 1
        self._changed_successors[result_index] = self.get_successors(parent_index)
        self._changed_successors[parent_index] = ()
        origin_index = self.get_origin_index(parent_index)
        self._origin_indices[result_index] = origin_index
        self._result_indices[origin_index] = result_index
        if parent_index in self.output_indices:
            self.output_indices.remove(parent_index)
            self.output_indices.add(result_index)
        if parent_index in self.durable_indices or self.get_template(parent_index).is_checkpoint:
            self.durable_indices.add(result_index)
