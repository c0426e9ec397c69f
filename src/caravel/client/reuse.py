"""Finds the tasks of a compiled graph that equal those of an earlier run."""

import asyncio
import functools
import logging
from collections.abc import Iterable

from msgspec.structs import replace

from caravel.client.rerun_reasons import Call, RerunAnalysis
from caravel.client.stored_tasks import StoredTasks
from caravel.graph.call_keys import iterate_task_calls, list_arguments
from caravel.graph.compiler import CompiledGraph
from caravel.graph.identity.calls import CallHasher
from caravel.graph.identity.differences import Difference
from caravel.protocol.client_messages import RerunReason, RunInfo, RunStatus
from caravel.protocol.dask_limits import UPDATE_TASK_NAME
from caravel.protocol.errors import IncompatibleVersionError, InvalidArgumentError
from caravel.protocol.identifiers import BlobId, compute_content_blob_id, is_content_blob
from caravel.protocol.plan import (
    RANDOM_SEEDS_SIZE,
    Plan,
    list_seed_streams,
    pack_indices,
    unpack_indices,
)
from caravel.protocol.reuse_matching import compute_signature, match_tasks, select_reused_outputs
from caravel.protocol.run_data_messages import ImportedOutput, ReuseTable, RunImports
from caravel.protocol.task_graph import TaskGraph
from caravel.serialization.randomness.reseeding import reseeding_log
from caravel.system.garbage_collection import pause_garbage_collection

logger = logging.getLogger(__name__)


_ReusePlan = tuple[CompiledGraph, RunImports, list[RerunReason]]


async def plan_reuse(graph: CompiledGraph, source: StoredTasks) -> _ReusePlan:
    """Return the graph to submit, what it takes from the run of `source`, and why not the rest.

    Both runs' keys are computed here, so a run that nobody reuses pays nothing for them.
    """
    source.blobs |= graph.plan.inline_blobs | graph.stored_blobs
    if is_content_blob(source.tasks[0].arguments):
        await asyncio.to_thread(source.resolve_redacted_ids, source.blobs)
    signatures = _SourceSignatures(source, graph)
    while await source.read_blobs(await asyncio.to_thread(signatures.add_signatures)):
        pass
    return await asyncio.to_thread(_select_imports, graph, source, signatures)


class _SourceSignatures:
    def __init__(self, source: StoredTasks, graph: CompiledGraph) -> None:
        self.hasher = CallHasher(source.blobs)
        self.by_task_index: dict[int, bytes] = {}
        self.calls: dict[int, Call] = {}
        self.unreadable_names: dict[str, Difference] = {}
        self._source = source
        self._plan = graph.plan

    @pause_garbage_collection()
    def add_signatures(self) -> set[BlobId]:
        """Cover the tasks, and return the blobs that the remaining ones need."""
        self.unreadable_names.clear()
        tasks, blobs, missing_ids = self._source.tasks, self._source.blobs, set()
        # Of another user's run, only the code and arguments that the new graph has too are known.
        if is_redacted := is_content_blob(tasks[0].arguments):
            blobs |= {compute_content_blob_id(item): item for item in list_arguments(self._plan)}
        for task in tasks.values():
            if task.is_tainted:  # It counts as unfinished.
                task.output = None
        digests = {key: task.output.reference.digest for key, task in tasks.items() if task.output}
        for task_index in tasks.keys() - self.calls.keys():
            task = tasks[task_index]
            template = self._source.templates[task.template_index]
            code_key = template.function_blob_id, template.environment_blob_id
            try:
                arguments = blobs[task.arguments] if is_redacted else task.arguments
                call = code_key, arguments, tuple(task.literal_blob_ids)
                call_key = self.hasher.compute_call_key(*code_key, *call[1:])
            except KeyError as error:
                missing_ids.add(error.args[0])
                self.unreadable_names[template.name] = Difference("private")
            except IncompatibleVersionError:  # Its bytecode is of another Python version.
                self.unreadable_names[template.name] = Difference("release")
            else:
                inputs = task.input_indices
                self.calls[task_index] = Call(
                    template.name, *call, inputs, call_key, task.output is not None
                )
                # An unfinished run changes between the pages of its tasks.
                if task.output and all(input_digests := [digests.get(x, b"") for x in inputs]):
                    self.by_task_index[task_index] = compute_signature(call_key, input_digests)
        return missing_ids


@pause_garbage_collection()
def _select_imports(
    graph: CompiledGraph, source: StoredTasks, signatures: _SourceSignatures
) -> _ReusePlan:
    table: ReuseTable = {}
    reseeded_indices = _list_reseeded_tasks(source, graph.plan.random_seeds)
    for task_index, signature in sorted(signatures.by_task_index.items()):
        if task_index in reseeded_indices:
            signatures.calls[task_index] = signatures.calls[task_index]._replace(is_reseeded=True)
            continue
        table.setdefault(signature, []).append(source.tasks[task_index].output)  # type: ignore[arg-type]
    task_graph, task_indices = TaskGraph(graph.plan), range(graph.plan.task_count)
    digests = {index: item.reference.digest for index, item in graph.referenced_outputs.items()}
    calls, hasher = [], signatures.hasher
    for index, (template, data, literal_ids) in enumerate(iterate_task_calls(graph.plan)):
        code_key = template.function_blob_id, template.environment_blob_id
        call_key = hasher.compute_call_key(*code_key, data, literal_ids)
        calls.append(
            Call(template.name, code_key, data, literal_ids, task_graph.get_inputs(index), call_key)
        )
    call_keys = [call.key for call in calls]
    matches = match_tasks(task_graph, call_keys, digests, table, match_counts := dict[bytes, int]())
    matched_indices = matches.keys() | digests.keys()
    executed_indices = set(task_indices) - matched_indices | task_graph.output_indices
    reused_outputs = select_reused_outputs(task_graph, matches, executed_indices)
    old_calls = (call for _, call in sorted(signatures.calls.items()))
    analysis = RerunAnalysis(hasher, old_calls, calls, signatures.unreadable_names)
    reasons = analysis.list_reasons(matched_indices, reused_outputs.keys() | digests.keys())
    # A user expects an edit to prevent reuse, but may not know that the context differs.
    for text in {item.describe_difference() for item in reasons if item.kind == "context"}:
        logger.warning("some tasks cannot reuse run %s: %s", source.run_id, text)
    imports = RunImports(graph.referenced_outputs, reused_outputs)
    first_template = source.templates[source.tasks[0].template_index]
    imports.package_versions = first_template.package_versions
    imports.package_requirements = first_template.package_requirements
    imports.package_lock = first_template.package_lock
    packages = {
        (x.get_selector(), x.package_versions, x.package_lock): None
        for x in source.templates.values()
    }
    imports.selector_packages = list(packages) if len(packages) > 1 else []
    has_executed_tasks = len(reused_outputs) + len(digests) < len(task_indices)
    if has_executed_tasks and any(task.parent_index is not None for task in source.tasks.values()):
        covered_indices = _list_covered_tasks(source, reused_outputs.values())
        covered_ids = {id(source.tasks[index].output) for index in covered_indices}
        unmatched_outputs = (
            (
                key,
                [item for item in items[match_counts.get(key, 0) :] if id(item) not in covered_ids],
            )
            for key, items in table.items()
        )
        imports.reuse_table = {key: items for key, items in unmatched_outputs if items}
        imports.matched_indices = sorted(matched_indices)
        # A changed task may have written other files, so nothing after it is reused.
        imports.reusing_indices = [
            index
            for index in task_indices
            if index not in reused_outputs
            and matched_indices.issuperset(task_graph.get_inputs(index))
        ]
    # A run's outputs must be durable when they commit, so a further task reads each of these.
    copied_indices = [
        index
        for index in sorted(task_graph.output_indices & reused_outputs.keys())
        if not reused_outputs[index].reference.is_durable
    ]
    if copied_indices or imports.reuse_table:
        assert graph.recompile is not None
        graph = graph.recompile(copied_indices, bool(imports.reuse_table))
        _mark_checkpoints(graph.plan, copied_indices)  # A later run then finds them durable.
    has_draws = any(output.drawn_mask for output in imports.list_outputs())
    graph.plan.seed_block_index = source.seed_block_index if has_draws else 0
    return graph, imports, reasons


def _list_reseeded_tasks(source: StoredTasks, plan_seeds: bytes) -> set[int]:
    """Return the tasks that drew from a generator which the program has now given another seed."""
    tasks, task_indices = source.tasks, set[int]()
    if not any(task.output and task.output.drawn_mask for task in tasks.values()):
        return task_indices

    @functools.cache
    def find_changed_mask(old_seeds: bytes) -> int:
        pairs = zip(list_seed_streams(old_seeds), list_seed_streams(plan_seeds), strict=True)
        mask = sum((old != new) << bit for bit, (old, new) in enumerate(pairs))
        return mask & reseeding_log.find_seeded_mask(old_seeds, plan_seeds)

    changed_masks = dict[int, int]()
    for index, task in sorted(tasks.items()):
        if task.parent_index is None:
            changed_masks[index] = find_changed_mask(task.random_seed[:RANDOM_SEEDS_SIZE])
        else:
            changed_masks[index] = changed_masks[task.parent_index]
        if task.output and task.output.drawn_mask & changed_masks[index]:
            task_indices.add(index)
    return task_indices


def _list_covered_tasks(source: StoredTasks, reused_outputs: Iterable[ImportedOutput]) -> set[int]:
    """Return the returned tasks whose values are part of `reused_outputs`. Each counts once."""
    reused_ids, covered_indices = set(map(id, reused_outputs)), set[int]()
    for index, task in sorted(source.tasks.items()):
        if (parent_index := task.parent_index) is not None and (
            parent_index in covered_indices or id(source.tasks[parent_index].output) in reused_ids
        ):
            covered_indices.add(index)
    return covered_indices


def _mark_checkpoints(plan: Plan, task_indices: list[int]) -> None:
    template_indices = list(unpack_indices(plan.template_indices))
    indices_by_template = {template: index for index, template in enumerate(plan.templates)}
    for task_index in task_indices:
        template = replace(plan.templates[template_indices[task_index]], is_checkpoint=True)
        template_indices[task_index] = indices_by_template.setdefault(
            template, len(indices_by_template)
        )
    plan.templates = list(indices_by_template)
    plan.template_indices = pack_indices(template_indices)


def refuse_partial_update(info: RunInfo) -> None:
    """The checkpoints of such an update are returned graphs, which only `retry` keeps."""
    has_update = any(function.name == UPDATE_TASK_NAME for function in info.functions)
    if has_update and info.status is not RunStatus.COMPLETED:
        raise _build_update_error(info)


def require_reused_checkpoints(info: RunInfo, source: StoredTasks, imports: RunImports) -> None:
    """A Dask update in place may continue a failed run only with every read that it has saved."""
    if info.status is RunStatus.COMPLETED:
        return
    reused_ids = set(map(id, imports.reused_outputs.values()))
    if not info.status.is_final or any(
        task.output
        and source.templates[task.template_index].is_checkpoint
        and id(task.output) not in reused_ids
        for task in source.tasks.values()
    ):
        raise _build_update_error(info)
    imports.is_required = bool(reused_ids)


def _build_update_error(info: RunInfo) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"reuse={info.id} has updated some Dask partitions in place, and has not completed; "
        "a new run would read their new files and update them again. Continue it with retry(), "
        "or restore the files and submit without reuse"
    )
