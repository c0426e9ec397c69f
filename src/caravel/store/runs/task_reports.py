"""Read-only views of a run's task definitions and failures."""

from collections.abc import Callable

from msgspec.structs import replace

from caravel.protocol import run_data_limits as limits
from caravel.protocol.client_messages import CallPage, FailurePage
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import BlobId, compute_content_blob_id, redact_blob_id
from caravel.protocol.literal_lists import decode_literal_list
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.run_data_messages import ImportedOutput, TaskDefinition, TaskDefinitions
from caravel.protocol.task_graph import TaskGraph
from caravel.store.read_tokens import create_output_token
from caravel.store.runs.record import RunRecord
from caravel.store.runs.seeds import find_unused_seed_block

TokenIssuer = Callable[[BlobId], bytes]


def read_task_definitions(
    record: RunRecord,
    graph: TaskGraph,
    task_indices: list[int],
    issue_token: TokenIssuer,
    may_read_code: bool,
) -> TaskDefinitions:
    """Code, environment variables and arguments may hold secrets, also in a shared run."""
    page, page_size = TaskDefinitions(), 0
    blob_ids: set[BlobId | None] = set()
    for task_index in task_indices[: limits.MAX_PAGE_TASK_COUNT]:
        _check_task_index(record, task_index)
        arguments, literal_blob_ids = graph.get_arguments(task_index)
        task = TaskDefinition(
            task_index,
            graph.get_template_index(task_index),
            list(graph.get_inputs(task_index)),
            arguments if may_read_code else compute_content_blob_id(arguments),
            literal_blob_ids if may_read_code else list(map(redact_blob_id, literal_blob_ids)),
            _export_output(record, task_index, graph.get_result_index(task_index), issue_token),
            graph.get_parent_index(task_index),
            graph.get_random_seed(task_index) if may_read_code else b"",
            graph.get_result_index(task_index) in record.tainted_indices,
        )
        if task.output and task.output.reference.has_globals and not may_read_code:
            task.output = None
        if task.output:
            task.output.random_seed = task.random_seed or task_index.to_bytes(4, "little")
            if task.output.drawn_mask and not may_read_code:  # A restore would need its seed.
                task.output.reference.is_unverified, task.output.is_optional = True, False
        if task.output and may_read_code:
            remainder, base = record.remainders.find_remainder(task.output.reference)
            task.output.remainder, task.output.remainder_base = remainder, base
            page_size += len(remainder.data) + len(base) if remainder else 0
        page.tasks.append(task)
        template = page.templates[task.template_index] = graph.get_template(task_index)
        if (list_id := template.literal_list_id) and list_id not in blob_ids:
            literal_blob_ids = [list_id, *decode_literal_list(record.plan.inline_blobs[list_id])]
            literal_blob_ids += graph.get_arguments(task_index)[1]
        blob_ids.update(literal_blob_ids)
        page_size += len(arguments) + 4 * len(task.input_indices) + sum(map(len, literal_blob_ids))
        page_size += len(task.output.reference.inline_data or b"") if task.output else 0
        if page_size >= limits.MAX_PAGE_SIZE:
            break
    page.seed_block_index = find_unused_seed_block(record, task_indices[: len(page.tasks)])
    if not may_read_code:
        page.templates = {index: _redact_template(item) for index, item in page.templates.items()}
        return page
    for template in page.templates.values():
        blob_ids.update((template.function_blob_id, template.environment_blob_id))
    for blob_id in filter(None, blob_ids):
        if blob_id in record.plan.inline_blobs:
            page.inline_blobs[blob_id] = record.plan.inline_blobs[blob_id]
        else:
            page.read_tokens[blob_id] = issue_token(blob_id)
    return page


def _redact_template(template: TaskTemplate) -> TaskTemplate:
    """The public fields are listed, so that a new field is private."""
    return TaskTemplate(
        template.name,
        redact_blob_id(template.function_blob_id),
        template.environment_blob_id and redact_blob_id(template.environment_blob_id),
        template.retries,
        template.timeout_s,
        template.is_checkpoint,
        package_versions=template.package_versions,
        package_requirements=template.package_requirements,
        package_lock=template.package_lock,
        pool=template.pool,
        resources=template.resources,
    )


def _export_output(
    record: RunRecord, task_index: int, result_index: int, issue_token: TokenIssuer
) -> ImportedOutput | None:
    if (reference := record.outputs[result_index]) is None:
        return None
    if result_index in record.temporary_indices and not record.status.is_final:
        reference = replace(reference, is_stored=False)  # It may be released before its import.
    output = ImportedOutput(record.header.run_id, replace(reference, holder=None))
    if reference.is_stored:
        output.is_temporary = result_index in record.temporary_indices
        if result_index == task_index:  # The importing run cannot restore a graph's result.
            output.is_optional = record.temporary_indices.get(task_index, False)
        blob_id = reference.get_blob_id(output.run_id)
        output.read_token = create_output_token(issue_token, blob_id, reference.size)
    elif result_index != task_index and not reference.is_durable:
        output.reference.size = 0  # See `OutputReference.is_readable`.
    if commit := record.commits[result_index]:
        output.producer_id, output.duration_s = commit.worker_id, commit.duration_s
    if commit := record.commits[task_index]:
        output.drawn_mask = commit.drawn_mask
    return output


def list_failures(record: RunRecord, graph: TaskGraph, start: int, stop: int) -> FailurePage:
    failures = sorted(record.task_failures, key=lambda item: item.is_allowed)
    if record.failure and (record.failure.task_index is None or not failures):
        failures = [record.failure, *failures]
    page, page_size = FailurePage(len(failures)), 0
    for failure in failures[max(start, 0) : stop][: limits.MAX_PAGE_FAILURE_COUNT]:
        task_indices = [] if failure.task_index is None else _trace_task(graph, failure.task_index)
        page.failures.append(failure)
        if (page_size := page_size + _add_calls(page, graph, task_indices)) >= limits.MAX_PAGE_SIZE:
            break
    return page


def list_task_calls(record: RunRecord, graph: TaskGraph, task_indices: list[int]) -> CallPage:
    page, page_size = CallPage(), 0
    for task_index in task_indices[: limits.MAX_PAGE_FAILURE_COUNT]:
        _check_task_index(record, task_index)
        page_size += _add_calls(page, graph, _trace_task(graph, task_index))
        if page_size >= limits.MAX_PAGE_SIZE:
            break
    return page


def _check_task_index(record: RunRecord, task_index: int) -> None:
    if task_index not in range(task_count := len(record.outputs)):
        raise InvalidArgumentError(f"{task_index=} is not in a run with {task_count=}")


def _add_calls(page: FailurePage | CallPage, graph: TaskGraph, task_indices: list[int]) -> int:
    """Return the size of the added arguments."""
    page.traced_indices.append(task_indices)
    size = 0
    for index in task_indices:
        arguments = graph.get_arguments(index)[0]
        if index not in page.calls and len(arguments) <= limits.MAX_TRACED_ARGUMENTS_SIZE:
            page.calls[index] = graph.get_template(index).name, arguments
            size += len(arguments)
    return size


def _trace_task(graph: TaskGraph, task_index: int) -> list[int]:
    """Return the task and its ancestors, nearest first."""
    task_indices, visited_indices = [task_index], {task_index}
    for index in task_indices:
        input_indices = graph.get_inputs(index)[: limits.MAX_TRACED_INPUT_COUNT]
        for ancestor_index in (*input_indices, graph.get_parent_index(index)):
            if ancestor_index is not None and ancestor_index not in visited_indices:
                visited_indices.add(ancestor_index)
                task_indices.append(ancestor_index)
        if len(task_indices) >= limits.MAX_TRACED_TASK_COUNT:
            break
    return task_indices
