"""Finds the tasks of a compiled graph that equal those of an earlier run."""

import asyncio
import logging
from collections.abc import Iterable

from caravel.client.stored_tasks import StoredTasks
from caravel.graph.call_keys import compute_call_keys, list_arguments
from caravel.graph.compiler import CompiledGraph, pause_garbage_collection
from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.identifiers import BlobId, compute_content_blob_id, is_content_blob
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.run_data_messages import ReuseTable, RunImports
from caravel.serialization.context.record import ClientContext
from caravel.serialization.identity.calls import CallHasher, normalize_context
from caravel.serialization.modules.stored_environment import decode_environment
from caravel.store.runs.matching import compute_signature, match_tasks, select_reused_outputs
from caravel.store.runs.task_graph import TaskGraph

logger = logging.getLogger(__name__)


async def plan_reuse(graph: CompiledGraph, source: StoredTasks) -> tuple[CompiledGraph, RunImports]:
    """Return the graph to submit, and what it takes from the run of `source`, which has all tasks.

    Both runs' keys are computed here, so a run that nobody reuses pays nothing for them.
    """
    source.blobs |= graph.plan.inline_blobs | graph.stored_blobs
    signatures = _SourceSignatures(source, graph)
    while await source.read_blobs(await asyncio.to_thread(signatures.add_signatures)):
        pass
    return await asyncio.to_thread(_select_imports, graph, source, signatures)


class _SourceSignatures:
    def __init__(self, source: StoredTasks, graph: CompiledGraph) -> None:
        self.hasher = CallHasher(source.blobs)
        self.by_task_index: dict[int, bytes] = {}
        self._source = source
        self._plan = graph.plan

    @pause_garbage_collection()
    def add_signatures(self) -> set[BlobId]:
        """Cover the tasks with an output, and return the blobs that the remaining ones need."""
        tasks, blobs, missing_ids = self._source.tasks, self._source.blobs, set()
        # Of another user's run, only the code and arguments that the new graph has too are known.
        if is_redacted := is_content_blob(tasks[0].arguments):
            blobs |= {compute_content_blob_id(item): item for item in list_arguments(self._plan)}
        digests = {key: task.output.reference.digest for key, task in tasks.items() if task.output}
        for task_index in digests.keys() - self.by_task_index.keys():
            task = tasks[task_index]
            template = self._source.templates[task.template_index]
            try:
                call_key = self.hasher.compute_call_key(
                    template.function_blob_id,
                    template.environment_blob_id,
                    blobs[task.arguments] if is_redacted else task.arguments,
                    tuple(task.literal_blob_ids),
                )
            except KeyError as error:
                missing_ids.add(error.args[0])
            except IncompatibleVersionError:  # Its bytecode is of another Python version.
                return set()
            else:
                # An unfinished run changes between the pages of its tasks.
                if all(input_digests := [digests.get(index, b"") for index in task.input_indices]):
                    self.by_task_index[task_index] = compute_signature(call_key, input_digests)
        return missing_ids


@pause_garbage_collection()
def _select_imports(
    graph: CompiledGraph, source: StoredTasks, signatures: _SourceSignatures
) -> tuple[CompiledGraph, RunImports]:
    table: ReuseTable = {}
    for task_index, signature in sorted(signatures.by_task_index.items()):
        table.setdefault(signature, []).append(source.tasks[task_index].output)  # type: ignore[arg-type]
    task_graph, task_indices = TaskGraph(graph.plan), range(graph.plan.task_count)
    digests = {index: item.reference.digest for index, item in graph.referenced_outputs.items()}
    call_keys = compute_call_keys(graph.plan, signatures.hasher)
    matches = match_tasks(task_graph, call_keys, digests, table, match_counts := dict[bytes, int]())
    _report_context_change(graph, source)
    matched_indices = matches.keys() | digests.keys()
    executed_indices = set(task_indices) - matched_indices | task_graph.output_indices
    reused_outputs = select_reused_outputs(task_graph, matches, executed_indices)
    imports = RunImports(graph.referenced_outputs, reused_outputs)
    imports.package_versions = source.templates[0].package_versions
    has_executed_tasks = len(reused_outputs) + len(digests) < len(task_indices)
    if has_executed_tasks and any(task.is_returned for task in source.tasks.values()):
        unmatched_outputs = (
            (key, items[match_counts.get(key, 0) :]) for key, items in table.items()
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
    # A run's outputs must be durable, and a restore stores nothing.
    copied_indices = [
        index
        for index in sorted(task_graph.output_indices & reused_outputs.keys())
        if not reused_outputs[index].reference.is_durable
    ]
    if copied_indices or imports.reuse_table:
        assert graph.recompile is not None
        graph = graph.recompile(copied_indices, bool(imports.reuse_table))
    return graph, imports


def _report_context_change(graph: CompiledGraph, source: StoredTasks) -> None:
    """A user expects an edit to prevent reuse, but may not know that the context differs."""

    def list_contexts(templates: Iterable[TaskTemplate]) -> list[ClientContext]:
        blob_ids = source.blobs.keys() & {template.environment_blob_id for template in templates}
        return [
            normalize_context(decode_environment(source.blobs[key]).context) for key in blob_ids
        ]

    try:
        old_contexts = list_contexts(source.templates.values())
    except IncompatibleVersionError:
        return
    new_contexts = list_contexts(graph.plan.templates) if old_contexts else []
    for name in ClientContext.__struct_fields__:
        old_values = {getattr(context, name) for context in old_contexts}
        if not old_values.issuperset(getattr(context, name) for context in new_contexts):
            logger.warning(
                "some tasks cannot reuse run %s: their context differs in %s", source.run_id, name
            )
