"""Finds the workers that have prefetched a released holder's outputs for a waiting join."""

from collections import defaultdict

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import HandOver, StoreToWorker
from caravel.store.runs.run import ActiveRun


def list_adoption_requests(
    run: ActiveRun, collectors: dict[int, WorkerId], holder: WorkerId
) -> list[tuple[WorkerId, StoreToWorker]]:
    """An adoption takes one log round and a restore starts after two, so a copy cancels it."""
    requests: defaultdict[WorkerId, list[OutputReference]] = defaultdict(list)
    for task_index in run.record.assignments:
        if (output := run.record.outputs[task_index]) is None or output.holder != holder:
            continue
        for join_index in run.get_successors(task_index):
            worker_id = collectors.get(join_index) or _find_last_input_owner(run, join_index)
            if worker_id is not None:
                requests[worker_id].append(output)
                break
    return [(key, HandOver(run.run_id, key, outputs)) for key, outputs in requests.items()]


def _find_last_input_owner(run: ActiveRun, join_index: int) -> WorkerId | None:
    """The owner of a narrow join's only uncommitted input prefetches the other inputs."""
    if run.graph.count_inputs(join_index) > MAX_NARROW_DEGREE:
        return None
    indices = [index for index in run.get_inputs(join_index) if run.record.outputs[index] is None]
    assignment = run.record.assignments.get(indices[0]) if len(indices) == 1 else None
    return assignment.owner if assignment else None
