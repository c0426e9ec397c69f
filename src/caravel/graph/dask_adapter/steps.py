"""Flattens Dask's nested task objects to steps, which are far cheaper to pickle and to run."""

import dataclasses
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from caravel.graph.dask_adapter.directories import DirectoryMarkers, require_marker
from caravel.graph.dask_adapter.editing import select_ancestors, unpack_call
from caravel.graph.dask_adapter.locations import is_zarr_array, locate_array
from caravel.graph.dask_adapter.operands import (
    FileWrite,
    OperandClassifier,
    OperandKind,
    find_file_write,
    is_parquet_writer,
)
from caravel.graph.dask_adapter.overwrites import WriteTargets
from caravel.graph.dask_adapter.partitions import PersistedPartition, remove_xarray_graphs
from caravel.graph.dask_adapter.runtime import Step, is_process_local_store, store_chunk
from caravel.graph.dask_adapter.shuffles import stabilize_grouper
from caravel.graph.dask_adapter.updates import iterate_parts
from caravel.graph.dask_adapter.zarr import ZarrWrites, is_unlocked_zarr_write
from caravel.graph.keyed import return_value
from caravel.graph.nodes import NODE_TYPES
from caravel.protocol.errors import GraphError
from caravel.serialization.arguments.pickler import SharedValue
from caravel.serialization.pickling.canonical import NUMBER_TYPES

# Values of other types are usually the same objects in all tasks of a layer.
_UNSHARED_TYPES = NUMBER_TYPES | {str, bytes, tuple, list, dict, slice, SharedValue, *NODE_TYPES}
_CLIENT_KINDS = (OperandKind.APPEND, OperandKind.OPEN_FILE, OperandKind.PROCESS_LOCAL)


class LocalStepError(GraphError):
    """A worker cannot run the step as it is."""


@dataclasses.dataclass(slots=True)
class Register:
    """A value that is known only when the steps run. See `Step`."""

    index: int


@dataclasses.dataclass
class SideEffects:
    """What the steps of a whole graph write, and the steps that its tasks have in common."""

    zarr_writes: ZarrWrites = dataclasses.field(default_factory=ZarrWrites)
    classifier: OperandClassifier = dataclasses.field(default_factory=OperandClassifier)
    markers: DirectoryMarkers = dataclasses.field(default_factory=DirectoryMarkers)
    targets: WriteTargets = dataclasses.field(default_factory=WriteTargets)
    allows_writes: bool = True  # If not, a write raises `LocalStepError`.
    updates_in_place: bool = False
    has_target_check: bool = False  # A task compares the writes to the targets that tasks open.
    file_systems: dict[int, Any] = dataclasses.field(default_factory=dict)  # Of writers, by `id`.
    # By the `id` of their operands, which each entry holds. The encoder pickles a list only once.
    steps: dict[Hashable, tuple[Step, object]] = dataclasses.field(default_factory=dict)
    step_lists: dict[Hashable, list[Step]] = dataclasses.field(default_factory=dict)


class StepBuilder:
    """Builds the steps of one Caravel task."""

    def __init__(self, input_keys: list[Hashable], side_effects: SideEffects) -> None:
        self._input_keys = input_keys
        self._side_effects = side_effects
        self._steps: list[Step] = []
        self.write_ranges: list[tuple[int, int]] = []  # See `run_steps`.

    def add_expression(self, expression: Any, scope: Mapping[Hashable, Any]) -> Any:
        """Return a literal or a `Register`. `scope` maps each dependency's key to one of those."""
        if not isinstance(expression, GraphNode):
            return scope[expression.key] if isinstance(expression, TaskRef) else expression
        if isinstance(expression, Alias):
            return scope[expression.target]
        if isinstance(expression, DataNode):
            return expression.value
        if not isinstance(expression, Task) or type(expression).__call__ is not Task.__call__:
            raise GraphError(f"the Dask graph has a node of unsupported type {type(expression)}")
        if expression.has_subgraph():
            return self._add_subgraph(scope, *expression.args)
        if type(expression.func) is PersistedPartition:
            return expression.func.get_node()
        function, arguments = unpack_call(expression)
        values = [self.add_expression(argument, scope) for argument in arguments]
        return self.add_call(function, values, tuple(expression.kwargs))

    def finish_steps(self, result: Any) -> list[Step]:
        if type(result) is not Register or not 0 <= result.index == len(self._steps) - 1:
            self.add_call(return_value, [result], ())
        return self._side_effects.step_lists.setdefault(tuple(map(id, self._steps)), self._steps)

    def _add_subgraph(
        self,
        scope: Mapping[Hashable, Any],
        graph: Mapping[Hashable, GraphNode],
        output_key: Hashable,
        input_keys: tuple[Hashable, ...],
        *inputs: Any,
    ) -> Any:
        values = [self.add_expression(item, scope) for item in inputs]
        inner_scope = dict(zip(input_keys, values, strict=True))
        for key, node in select_ancestors(graph, [output_key], inner_scope).items():
            inner_scope[key] = self.add_expression(node, inner_scope)
        return inner_scope[output_key]

    def _record_store(self, target: Any, index: Any, keywords: dict[str, Any]) -> Sequence[Any]:
        """Return the regions to check when the task runs, for a write that is not yet known."""
        writes, region = self._side_effects.zarr_writes, keywords.get("region")
        if is_process_local_store(target, index, keywords.get("lock"), region):
            raise _build_local_step_error(target)
        if type(target) is Register and target.index < 0:
            return writes.add_region(self._input_keys[~target.index], region)
        if Register in (type(target), type(index)):
            return writes.add_region(id(target), region)
        if type(region) is not Register:
            self._side_effects.targets.add_zarr_write(target, index, region)
        if is_unlocked_zarr_write(target, keywords.get("lock")):
            writes.add_write(target, index, region)
        elif not is_zarr_array(target) and any(map(is_zarr_array, iterate_parts(target))):
            raise _build_local_step_error(target)  # The chunks that it writes are unknown.
        return ()

    def add_call(
        self, function: Any, values: list[Any], keyword_names: tuple[str, ...]
    ) -> Register:
        operand_ids = [value.index if type(value) is Register else id(value) for value in values]
        key = id(function), keyword_names, *operand_ids
        entry = self._side_effects.steps.get(key)
        step = entry[0] if entry else self._build_step(function, values, keyword_names, key)
        self._steps.append(step)
        return Register(len(self._steps) - 1)

    def _add_write(self, function: Any, write: FileWrite) -> None:
        if not write.is_shared():
            raise _build_local_step_error(function)
        if write.file_system is not None:
            self._side_effects.file_systems[id(write.file_system)] = write.file_system
        if directory := write.get_local_directory():
            self.add_call(require_marker, [self._side_effects.markers.add_check(directory)], ())

    def _build_step(
        self, function: Any, values: list[Any], keyword_names: tuple[str, ...], key: Hashable
    ) -> Step:
        operands = function, *values
        get_kind = self._side_effects.classifier.get_kind
        is_store = get_kind(function) is OperandKind.STORE
        if is_store and is_zarr_array(values[1]):
            write: FileWrite | None = FileWrite(locate_array(values[1]), True)
        else:
            write = find_file_write(function, values)
        is_write = is_store or write is not None
        if is_write and not self._side_effects.allows_writes:
            raise _build_local_step_error(function)
        start_index = len(self._steps)
        if write is not None:
            self._add_write(function, write)
            for writer in filter(is_parquet_writer, operands):
                self._side_effects.targets.parquet_writers[write.location] = writer
        if (kind := get_kind(function)) is OperandKind.STORE:
            keywords = dict(zip(reversed(keyword_names), reversed(values), strict=False))
            regions = self._record_store(values[1], values[2], keywords)
            function, values = store_chunk, [function, SharedValue(regions), *values]
        elif kind is not None:
            raise _build_local_step_error(function)
        argument_registers = {}
        for index, value in enumerate(values):
            if type(value) is Register:
                argument_registers[index] = value.index
                values[index] = None
            elif type(value) not in _UNSHARED_TYPES:
                if get_kind(value) in _CLIENT_KINDS:
                    raise _build_local_step_error(value)
                values[index] = SharedValue(stabilize_grouper(remove_xarray_graphs(value)))
        function = SharedValue(remove_xarray_graphs(function))
        step = function, values, keyword_names, argument_registers
        if is_write:
            self.write_ranges.append((start_index, len(self._steps) + 1))
        else:  # Each write is recorded by itself.
            self._side_effects.steps[key] = step, operands
        return step


def _build_local_step_error(operand: object) -> LocalStepError:
    return LocalStepError(
        f"{operand=!r:.200} assumes one process, and is nested in another Dask task; "
        "give its call a key of its own"
    )
