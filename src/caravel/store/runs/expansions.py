"""Adds a graph that a task returned to its run, in time proportional to the size of that graph."""

from msgspec.structs import replace

from caravel.protocol.edge_sets import count_edges
from caravel.protocol.errors import GraphTooLargeError, InvalidArgumentError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.plan import Plan, ReturnedGraph, TaskTemplate, unpack_indices
from caravel.protocol.task_graph import AddedTask, Expansion, TaskGraph
from caravel.protocol.tasks import AttemptFailure, OutputReference
from caravel.protocol.worker_messages import CommandResult, CommitTask
from caravel.store.runs.attempts import abandon_task
from caravel.store.runs.reuse import reuse_returned_tasks
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.seeds import assign_reuse_seeds


def commit_expansion(run: ActiveRun, command: CommitTask, graph: ReturnedGraph) -> CommandResult:
    """Commit the task without a value, and give the new tasks that are ready to the sender."""
    record, context, parent_index = run.record, run.context, command.task_index
    blob_ids = [
        item
        for item in graph.plan.stored_blob_ids
        if item not in run.stored_blob_ids and item not in record.plan.inline_blobs
    ]
    if not context.are_receipts_current(command.output.receipts or [], blob_ids):
        return CommandResult(command.request_id, [], [], are_receipts_stale=True)
    if failure := _check_needs(graph) or _reserve_size(run, graph):
        abandon_task(run, parent_index, failure)
        return CommandResult(command.request_id, [], [], is_output_rejected=True)
    if record.outputs[parent_index] is not None:
        # The graph replaces an unread output. Its restore already counts as a first execution in
        # the counters of its inputs and successors.
        record.template_commit_counts[run.get_template_index(parent_index)] -= 1
        run.remaining_task_count += 1
    run.prepare_limiter(graph.plan.templates)
    _add_blobs(run, graph.plan, blob_ids)
    expansion, run_indices = _convert_graph(run, parent_index, graph)
    task_indices = list(add_expansion(run, expansion))
    empty_output = OutputReference(parent_index, command.output.digest, 0, None, 0, b"", False)
    run.record_commit(command, empty_output)
    if parent_index in record.tainted_indices:
        record.tainted_indices.update(dict.fromkeys(task_indices))
    if record.reuse is not None and parent_index in record.reuse.reusing_indices:
        reuse_returned_tasks(run, record.reuse, graph, run_indices)
    else:
        assign_reuse_seeds(run, {}, task_indices, is_returned=True)
    if is_result_reused := record.outputs[-1] is not None:
        task_indices += run.get_successors(task_indices[-1])
    ready_indices = [index for index in task_indices if not record.pending_input_counts[index]]
    for task_index in ready_indices:
        run.mark_ready(task_index, command.worker_id)
    if run.limiter:
        ready_indices = run.limiter.admit_tasks(parent_index, ready_indices, command.worker_id)
    if is_result_reused:
        run.finish_if_done()
    result = run.build_result(command.request_id, ready_indices, command.spec_count)
    result.committed_index = parent_index
    return result


def add_expansion(run: ActiveRun, expansion: Expansion) -> range:
    """Extend the run's graph and counters, and return the indices of the new tasks."""
    record, task_count = run.record, len(expansion.tasks)
    outputs, reader_counts = record.outputs, record.pending_reader_counts
    record.expansions.append(expansion)
    run.remaining_task_count += task_count
    run.graph.add_expansion(expansion)
    outputs += [None] * task_count
    reader_counts += [0] * task_count
    record.epochs += [0] * task_count
    record.commits += [None] * task_count
    record.ready_indices += [None] * task_count
    for task in expansion.tasks:
        record.template_task_counts[task.template_index] += 1
        pending_count = 0
        for input_index in task.input_indices:
            reader_counts[input_index] += 1
            if (output := outputs[input_index]) is None:
                pending_count += 1
            else:
                # Workers keep their copy of an output with several. A snapshot may hold `output`.
                outputs[input_index] = replace(output, reader_count=output.reader_count + 1)
        record.pending_input_counts.append(pending_count)
    parent_index = expansion.parent_index
    reader_counts[-1], reader_counts[parent_index] = reader_counts[parent_index], 0
    run.inline_sizes.add_tasks(
        max([len(task.input_indices) for task in expansion.tasks]),
        sum([run.templates[task.template_index].is_checkpoint for task in expansion.tasks]),
    )
    return range(len(outputs) - task_count, len(outputs))


def _check_needs(graph: ReturnedGraph) -> AttemptFailure | None:
    if graph.unmet_need is None:
        return None
    message = f"in the graph that this task returned, {graph.unmet_need}"
    return AttemptFailure("serialization", InvalidArgumentError.__name__, message)


def _reserve_size(run: ActiveRun, graph: ReturnedGraph) -> AttemptFailure | None:
    """Add `graph` to the size of the run, or return the failure if that exceeds a limit."""
    record, rules, plan = run.record, run.context.rules, graph.plan
    is_plan_large = 0 < rules.segment_task_count < record.plan.task_count
    if not (record.expansions or is_plan_large):
        record.edge_count, record.plan_size = _measure_plan(record.plan, {})
    edge_count, plan_size = _measure_plan(plan, record.plan.inline_blobs)
    task_count = len(record.outputs) + plan.task_count - len(graph.input_positions)
    for name, value, limit in (
        ("task_count", task_count, rules.max_task_count + is_plan_large * record.plan.task_count),
        ("edge_count", record.edge_count + edge_count, rules.max_edge_count),
        ("plan_size", record.plan_size + plan_size, rules.max_plan_size),
    ):
        if value > limit:
            message = (
                f"with the graph that this task returned, the run has {name}={value}, which "
                f"exceeds max_{name}={limit}; end the loop sooner, or split it into several runs"
            )
            return AttemptFailure("serialization", GraphTooLargeError.__name__, message)
    record.edge_count += edge_count
    record.plan_size += plan_size
    run.context.run_growths.append((run.run_id, task_count - len(record.outputs), plan_size))
    return None


def _measure_plan(plan: Plan, known_blobs: dict[BlobId, bytes]) -> tuple[int, int]:
    """Return the edge count, and the size of the fields that the other limits do not bound."""
    size = len(plan.arguments) + sum([len(template.name) for template in plan.templates])
    size += sum([len(data) for key, data in plan.inline_blobs.items() if key not in known_blobs])
    if plan.literal_blob_ids:
        size += len(plan.literal_indices) // 4 * len(plan.literal_blob_ids[0])
    return count_edges(plan), size


def _add_blobs(run: ActiveRun, plan: Plan, new_blob_ids: list[BlobId]) -> None:
    run.record.plan.inline_blobs.update(plan.inline_blobs)
    run.record.plan.stored_blob_ids += new_blob_ids
    run.stored_blob_ids.update(new_blob_ids)
    run.context.new_blob_ids += new_blob_ids


def _convert_graph(
    run: ActiveRun, parent_index: int, graph: ReturnedGraph
) -> tuple[Expansion, list[int]]:
    """Translate the indices of the returned plan to those of the run, and return those too."""
    plan_graph = TaskGraph(graph.plan)
    parent_inputs, parent_template = run.get_inputs(parent_index), run.get_template(parent_index)
    start_index = len(run.record.outputs)
    template_indices: dict[int, int] = {}
    run_indices: list[int] = []
    tasks: list[AddedTask] = []
    for index in range(graph.plan.task_count):
        if index in graph.input_positions:
            run_indices.append(parent_inputs[graph.input_positions[index]])
            continue
        if (key := plan_graph.get_template_index(index)) not in template_indices:
            template_indices[key] = _add_template(run, graph.plan.templates[key], parent_template)
        input_indices = [run_indices[item] for item in plan_graph.get_inputs(index)]
        run_indices.append(start_index + len(tasks))
        tasks.append(
            AddedTask(template_indices[key], input_indices, *plan_graph.get_arguments(index))
        )
    group_indices = [
        group_index
        for index, group_index in enumerate(unpack_indices(graph.plan.group_indices))
        if index not in graph.input_positions
    ]
    expansion = Expansion(parent_index, tasks, graph.plan.random_seeds, group_indices)
    for index, position in enumerate(unpack_indices(graph.plan.seed_positions)):
        if index not in graph.input_positions:
            input_count = index - len(expansion.seed_positions)
            expansion.seed_positions.append(max(position - input_count, 0))
    return expansion, run_indices


def _add_template(run: ActiveRun, template: TaskTemplate, parent: TaskTemplate) -> int:
    peer, selector = parent, template.get_selector()
    if selector != parent.get_selector():  # The leader has set the versions of a new selector.
        first = replace(template, package_lock="")
        peer = next((item for item in run.templates if item.get_selector() == selector), first)
    # User code built `template`, so it cannot choose the fields that the leader sets.
    template = replace(
        template,
        environment_blob_id=template.environment_blob_id or parent.environment_blob_id,
        requires_isolation=parent.requires_isolation,
        client_key=parent.client_key,
        package_versions=peer.package_versions,
        package_requirements=parent.package_requirements,
        package_lock=peer.package_lock,
        is_checkpoint=template.is_checkpoint or template.name in run.record.checkpointed_names,
    )
    if parent.is_run_speculative:
        template = template.add_run_speculation()
    template_index = run.template_indices.setdefault(template, len(run.templates))
    if template_index == len(run.templates):
        run.templates.append(template)
        run.record.template_task_counts.append(0)
        run.record.template_commit_counts.append(0)
    return template_index
