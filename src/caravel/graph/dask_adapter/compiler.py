"""Compiles the graph that Dask passes to a scheduler."""

import collections
import contextlib
import dataclasses
import itertools
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any

from dask._task_spec import Alias, DataNode, convert_legacy_graph
from dask.base import get_annotations
from dask.utils import key_split

from caravel.graph.compiler import CompiledGraph, compile_outputs
from caravel.graph.dask_adapter.annotations import AnnotatedGraph, convert_annotations
from caravel.graph.dask_adapter.barriers import add_marker_barriers, has_other_user_calls
from caravel.graph.dask_adapter.branches import find_branches
from caravel.graph.dask_adapter.client_steps import ClientSteps, extract_client_steps
from caravel.graph.dask_adapter.concatenation import extract_concatenations
from caravel.graph.dask_adapter.directories import create_markers, remove_markers
from caravel.graph.dask_adapter.editing import (
    Graph,
    GraphEditor,
    flatten_keys,
    list_dependencies,
    map_keys,
    select_ancestors,
)
from caravel.graph.dask_adapter.exchanges import merge_piece_tasks
from caravel.graph.dask_adapter.generator_calls import GeneratorCalls
from caravel.graph.dask_adapter.locations import cache_array_locations
from caravel.graph.dask_adapter.operands import OperandClassifier, is_writer_operand
from caravel.graph.dask_adapter.overwrites import WriteTargets
from caravel.graph.dask_adapter.partitions import PersistedPartition
from caravel.graph.dask_adapter.piece_tasks import list_sources, select_item, select_items
from caravel.graph.dask_adapter.pieces import list_pieces, take_pieces
from caravel.graph.dask_adapter.runtime import run_steps
from caravel.graph.dask_adapter.shuffles import replace_disk_shuffles
from caravel.graph.dask_adapter.steps import LocalStepError, Register, SideEffects, StepBuilder
from caravel.graph.dask_adapter.targets import add_target_check
from caravel.graph.dask_adapter.updates import UpdatedReads, separate_updated_reads
from caravel.graph.keyed import return_value
from caravel.graph.nodes import Node, Task, create_item_node
from caravel.graph.options import DEFAULT_OPTIONS, OPTION_NAMES, TaskOptions
from caravel.graph.sent_generators import SentGenerators
from caravel.graph.traversal import check_task_count
from caravel.protocol.errors import GraphError, GraphTooLargeError, SerializationError
from caravel.protocol.limits import MAX_NAME_LENGTH, MAX_RETURNED_TASK_COUNT, SEGMENT_TASK_COUNT
from caravel.protocol.plan_validation import check_limit
from caravel.serialization.arguments.pickler import SharedValue
from caravel.system.garbage_collection import pause_garbage_collection

# Each source with its index, in the order of the inputs, and each one's register, by index.
_SourceList = tuple[list[tuple[int, Node[Any]]], list[Any]]


@dataclasses.dataclass(frozen=True, slots=True)
class CompiledDaskGraph(CompiledGraph):
    outputs: Any = None  # The nodes that were compiled.
    # If set, the outputs of the run are the inputs of these steps.
    client_steps: ClientSteps | None = None
    marker_paths: Sequence[str] = ()  # Files that stay unless the run completes.
    file_systems: Sequence[Any] = ()  # Those through which workers write.
    write_targets: WriteTargets = dataclasses.field(default_factory=WriteTargets)
    updates_in_place: bool = False  # A checkpoint reads data that the graph writes.


@pause_garbage_collection()
@cache_array_locations()
def compile_dask_graph(
    dsk: Any,
    keys: Any,
    environment_variables: Mapping[str, str] | None = None,
    arrange_nodes: Callable[[Any], Any] | None = None,
    concatenates_in_client: bool = False,
    sent_generators: SentGenerators | None = None,
    **options: Any,
) -> CompiledDaskGraph:
    """Dask's contract requires that unknown `options` are ignored.

    `arrange_nodes` builds, from the nodes of `keys`, the outputs of a run that needs no client.
    """
    overrides = {name: options[name] for name in OPTION_NAMES if name in options}
    task_options = DEFAULT_OPTIONS.apply_overrides(
        convert_annotations(get_annotations()) | overrides
    )
    annotated_graph = AnnotatedGraph()
    annotated_graph.add_graph(dsk)
    graph, options_by_key = convert_legacy_graph(annotated_graph), annotated_graph.options_by_key
    output_keys = flatten_keys(keys)
    if sent_generators is not None:
        sent_generators.find_tokens = GeneratorCalls(graph).find_tokens

    side_effects, has_client = SideEffects(allows_writes=False), arrange_nodes is None

    def convert_graph(
        source: Graph, steps: ClientSteps | None, reads: UpdatedReads
    ) -> tuple[Any, ClientSteps | None]:
        run_keys = steps.input_keys if steps else keys
        overrides_by_key = options_by_key | {
            key: options_by_key.get(key, {}) | {"checkpoint": True} for key in reads.checkpoint_keys
        }
        fixed_keys = reads.monitored_keys | reads.checkpoint_keys
        source, chunk_keys = merge_piece_tasks(source, flatten_keys(run_keys), fixed_keys)
        for key, chunk_key in chunk_keys.items():
            overrides_by_key[key] = overrides_by_key.get(chunk_key, {})
        converter = _GraphConverter(
            source, flatten_keys(run_keys), task_options, overrides_by_key, side_effects, reads
        )
        converter.add_marker_removal(flatten_keys(run_keys))
        if not side_effects.has_target_check:
            side_effects.zarr_writes.finish_regions()
        outputs = map_keys(converter.build_output, run_keys)
        converter.limit_returned_graphs()
        return outputs, steps

    def split_graph(tests_pickling: bool, fuses_stores: bool) -> tuple[Any, ClientSteps | None]:
        nonlocal side_effects
        if not tests_pickling and not fuses_stores:
            steps = None
            if concatenates_in_client:
                steps = extract_concatenations(dsk, graph, output_keys)
            with contextlib.suppress(LocalStepError):
                return convert_graph(graph, steps, UpdatedReads())
        side_effects = SideEffects()
        editor, classifier = GraphEditor(graph, output_keys), OperandClassifier(tests_pickling)
        editor.inline_calls(lambda x: classifier.get_kind(x) is not None or is_writer_operand(x))
        replace_disk_shuffles(editor, classifier)
        reads = separate_updated_reads(editor, classifier, fuses_stores)
        side_effects.updates_in_place = bool(reads.checkpoint_keys)
        side_effects.targets.has_other_effects = side_effects.updates_in_place or (
            bool(reads.write_keys) and has_other_user_calls(editor, reads.write_keys)
        )
        reads.checkpoint_keys |= add_marker_barriers(
            editor, classifier, side_effects.markers, has_client
        )
        side_effects.has_target_check = not has_client and add_target_check(editor, classifier)
        steps = extract_client_steps(editor, output_keys, classifier, has_client)
        for key, owner_key in editor.owner_keys.items():
            options_by_key[key] = options_by_key.get(owner_key, {})
        source = editor.build_graph(steps.input_keys if steps else output_keys)
        return convert_graph(source, steps, reads)

    def compile_graph(tests_pickling: bool, fuses_stores: bool = False) -> CompiledDaskGraph:
        outputs, steps = split_graph(tests_pickling, fuses_stores)
        if arrange_nodes is not None:
            if steps is not None:
                raise GraphError(
                    "the Dask collection appends, or uses a file, a lock, an array or a file "
                    "system of this process, so its run cannot outlive the client; call "
                    "compute(scheduler=client.get) on it, or submit to_zarr(compute=False)"
                )
            outputs = arrange_nodes(outputs)
        try:
            compiled = compile_outputs(
                outputs, environment_variables, sent_generators=sent_generators
            )
        except GraphTooLargeError:
            if fuses_stores or not side_effects.allows_writes:
                raise
            del outputs, steps
            return compile_graph(tests_pickling, fuses_stores=True)
        fields = {item.name: getattr(compiled, item.name) for item in dataclasses.fields(compiled)}
        create_markers(marker_paths := side_effects.markers.list_paths())
        return CompiledDaskGraph(
            **fields,
            outputs=outputs,
            client_steps=steps,
            marker_paths=marker_paths,
            file_systems=list(side_effects.file_systems.values()),
            write_targets=side_effects.targets,
            updates_in_place=side_effects.updates_in_place,
        )

    # Most graphs pickle, so only a failure is worth pickling each operand separately.
    try:
        return compile_graph(tests_pickling=False)
    except (GraphError, SerializationError) as error:
        if isinstance(error, GraphTooLargeError):
            raise
    return compile_graph(tests_pickling=True)


class _Chain:
    """Dask tasks that become one Caravel task: each is the only reader of the one before it."""

    def __init__(self, input_nodes: list[Node[Any]], builder: StepBuilder) -> None:
        self.input_nodes = input_nodes
        self.builder = builder
        self.result: Any = None


class _GraphConverter:
    """Resolves aliases, turns data nodes into literals and fuses chains and cheap branches."""

    def __init__(
        self,
        graph: Graph,
        output_keys: list[Hashable],
        options: TaskOptions,
        options_by_key: Mapping[Hashable, dict[str, Any]],
        side_effects: SideEffects,
        reads: UpdatedReads,
    ) -> None:
        self._monitored_keys = reads.monitored_keys
        self._written = SharedValue(reads.written)
        self._write_options: dict[Hashable, SharedValue] = {}  # See `run_steps`.
        self._fused_write_count = 0
        self._side_effects = side_effects
        self._graph = graph
        self._options = options
        self._options_by_key = options_by_key
        self._tasks: dict[Hashable, Task[..., Any]] = {}
        self._chains: dict[Hashable, _Chain] = {}
        self._nodes: dict[Hashable, Node[Any]] = {}
        self._item_nodes: dict[Hashable, Node[Any]] = {}
        self._source_lists: dict[Hashable, _SourceList] = {}
        self._unpositioned_keys: set[Hashable] = set()  # See `Node.has_position`.
        self._source_keys: dict[Hashable, Hashable] = {}  # With aliases resolved.
        self._writing_keys: set[Hashable] = set()  # Tasks that check a marker, and descendants.
        # All writes and their descendants, which write metadata. Two attempts could destroy a file.
        self._unrepeatable_keys: set[Hashable] = set()
        input_keys: dict[Hashable, list[Hashable]] = {}
        for key, entry in select_ancestors(graph, output_keys).items():
            if isinstance(entry, Alias):
                self._source_keys[key] = self._source_keys[entry.target]
                continue
            self._source_keys[key] = key
            if type(function := getattr(entry, "func", None)) is PersistedPartition:
                self._nodes[key] = function.get_node()
            elif not isinstance(entry, DataNode):
                input_keys[key] = self._list_task_keys(list_dependencies(entry))
        self._reader_counts = collections.Counter(
            itertools.chain(self._list_task_keys(output_keys), *input_keys.values())
        )
        fixed_keys = reads.monitored_keys | reads.checkpoint_keys

        def can_fuse(keys: list[Hashable]) -> bool:
            first_options, *other_options = (options_by_key.get(key, {}) for key in keys)
            return fixed_keys.isdisjoint(keys) and all(x == first_options for x in other_options)

        inner_keys: dict[Hashable, list[Hashable]] = {}  # By the task that joins those branches.
        branches = find_branches(graph, input_keys, self._reader_counts, can_fuse)
        for source_key, (*keys, join_key) in branches.items():
            inner_keys[join_key], input_keys[join_key] = keys, [source_key]
            self._reader_counts[source_key] = 1
            for key in keys:
                del input_keys[key]
        for key, task_input_keys in input_keys.items():
            if not self._add_selection(key, task_input_keys):
                self._add_task(key, task_input_keys, inner_keys.get(key, ()))

    def build_output(self, key: Hashable) -> Node[Any]:
        key = self._source_keys[key]
        entry = self._graph[key]
        if isinstance(entry, DataNode):
            return Node(Task(return_value, self._options), (entry.value,), (), key)
        return self._finish_chain(key)

    def add_marker_removal(self, output_keys: list[Hashable]) -> None:
        """Pass one output through a task that follows all writes."""
        marker_paths = self._side_effects.markers.list_paths()
        if keys := [key for key in self._list_task_keys(output_keys) if key in self._writing_keys]:
            nodes = list(map(self._finish_chain, keys))
            # Every input is durable, so no write is repeated once the markers are gone.
            options = nodes[0].task.task_options.apply_overrides({"checkpoint": True})
            nodes[0].task = Task(run_steps, options)
            steps = [(remove_markers, [marker_paths], (), {}), (return_value, [None], (), {0: ~0})]
            task = Task(
                run_steps,
                self._options.apply_overrides({"name": "finish-writes", "speculative": False}),
            )
            self._nodes[keys[0]] = Node(task, (steps, nodes), (), keys[0])

    def limit_returned_graphs(self) -> None:
        """Refuse an update in place before its first write, not when the run reaches its limit."""
        try:
            check_task_count(len(self._nodes) + self._fused_write_count)
            returned_count = self._fused_write_count + SEGMENT_TASK_COUNT
            check_limit("returned_task_count", returned_count, MAX_RETURNED_TASK_COUNT)
        except GraphTooLargeError:
            for options in self._write_options.values():
                options.value = None

    def _list_task_keys(self, keys: Iterable[Hashable]) -> list[Hashable]:
        source_keys = dict.fromkeys(map(self._source_keys.__getitem__, keys))
        return [key for key in source_keys if not isinstance(self._graph[key], DataNode)]

    def _add_selection(self, key: Any, input_keys: list[Hashable]) -> bool:
        """Return whether `key` is a task of `exchanges`. Those become edges."""
        entry: Any = self._graph[key]
        function = getattr(entry, "func", None)
        if function is select_item:
            node = create_item_node(self._finish_chain(input_keys[0]), entry.args[1], key)
            node.has_position, self._item_nodes[key] = entry.args[2], node
        elif function is list_sources:
            # The order of the first uses selects the seeds. It is that of Dask's own shuffle.
            order = sorted(range(len(entry.args)), key=str)
            nodes = [(index, self._finish_chain(entry.args[index].key)) for index in order]
            positions = sorted(range(len(order)), key=order.__getitem__)
            self._source_lists[key] = nodes, [Register(~position) for position in positions]
        elif function is select_items:
            (nodes, registers), indices = self._source_lists[input_keys[0]], entry.args[1]
            indices = [indices] * len(nodes) if type(indices) is int else indices
            items = [create_item_node(source, indices[index], key) for index, source in nodes]
            chain = self._chains[key] = _Chain(items, StepBuilder([], self._side_effects))
            chain.result = chain.builder.add_call(list_pieces, registers.copy(), ())
        else:
            return False
        if not self._writing_keys.isdisjoint(input_keys):
            self._writing_keys.add(key)
        return True

    def _add_task(
        self, key: Hashable, input_keys: list[Hashable], inner_keys: Sequence[Hashable]
    ) -> None:
        is_only_reader = len(input_keys) == 1 and self._reader_counts[input_keys[0]] == 1
        get_options = self._options_by_key.get
        if (
            is_only_reader
            and input_keys[0] in self._chains
            and get_options(key, {}) == get_options(input_keys[0], {})
            and (
                key in self._monitored_keys
                or input_keys[0] not in self._monitored_keys
                or self._chains[input_keys[0]].builder.write_ranges
            )
        ):
            if input_keys[0] in self._monitored_keys:
                self._monitored_keys.add(key)
            chain = self._chains.pop(input_keys[0])
            inputs = {input_keys[0]: chain.result}
        else:
            # These would have been one task with their input.
            if is_only_reader and input_keys[0] in self._item_nodes:
                self._item_nodes[input_keys[0]].has_position = False
            elif getattr(self._graph[key], "func", None) is take_pieces:
                self._unpositioned_keys.add(key)
            chain = _Chain(
                list(map(self._finish_chain, input_keys)),
                StepBuilder(input_keys, self._side_effects),
            )
            inputs = {item: Register(~index) for index, item in enumerate(input_keys)}
        check_count = self._side_effects.markers.check_count
        for step_key in *inner_keys, key:
            entry, scope = self._graph[step_key], {}
            for item in entry.dependencies:
                source = self._graph[source_key := self._source_keys[item]]
                scope[item] = source.value if isinstance(source, DataNode) else inputs[source_key]
            chain.result = inputs[step_key] = chain.builder.add_expression(entry, scope)
        has_check = self._side_effects.markers.check_count > check_count
        if has_check or not self._writing_keys.isdisjoint(input_keys):
            self._writing_keys.add(key)
        if chain.builder.write_ranges or not self._unrepeatable_keys.isdisjoint(input_keys):
            self._unrepeatable_keys.add(key)
        self._chains[key] = chain

    def _finish_chain(self, key: Hashable) -> Node[Any]:
        if key in self._item_nodes:
            return self._item_nodes[key]
        if key not in self._nodes:
            # Dask names a callable instance by its `repr`, and readers of a shared run see names.
            name = ascii(key_split(key).partition("(")[0])[1:-1][:MAX_NAME_LENGTH] or "task"
            overrides = {"name": name, **self._options_by_key.get(key, {})}
            if key in self._unrepeatable_keys:
                overrides["speculative"] = False
            if (task_key := repr(overrides)) not in self._tasks:
                self._tasks[task_key] = Task(run_steps, self._options.apply_overrides(overrides))
            chain = self._chains.pop(key)
            arguments: tuple[Any, ...] = chain.builder.finish_steps(chain.result), chain.input_nodes
            if key in self._monitored_keys:
                arguments += (self._written,)
                if write_ranges := tuple(chain.builder.write_ranges):
                    self._fused_write_count += len(write_ranges)
                    options = SharedValue(self._tasks[task_key].task_options)
                    arguments += write_ranges, self._write_options.setdefault(task_key, options)
            self._nodes[key] = Node(self._tasks[task_key], arguments, (), key)
            self._nodes[key].has_position = key not in self._unpositioned_keys
        return self._nodes[key]
