"""Tasks that a small output makes ready go to the holders of their large inputs."""

from random import Random
from unittest.mock import Mock

import pytest

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.tasks import TaskOutput
from caravel.protocol.worker_messages import CommitTask
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = generate_run_id(0)
TILE_COUNT = 40


def commit_tiles_and_mean(tile_size):
    """Return the result of the last commit. Task 0 is the mean, and odd tasks are tiles."""
    graph = {"mean": (max,)} | {f"tile-{index}": (max,) for index in range(TILE_COUNT)}
    readers = {f"reader-{index}": (max, "mean", f"tile-{index}") for index in range(TILE_COUNT)}
    plan = compile_keyed_graph(graph | readers, list(readers)).plan
    context = ApplyContext(lambda receipts, blob_ids: True)
    table = RunTable(context)
    table.add_run(RunHeader(RUN_ID, None, "user", 0), plan, slot_count=8)
    commits = [(f"holder-{index % 2}", 2 * index + 1, tile_size) for index in range(TILE_COUNT)]
    for worker_id, task_index, size in [*commits, ("committer", 0, KIB)]:
        output = TaskOutput(b"", size, None, 0.0, 0.0)
        table.apply_command(
            CommitTask(worker_id, task_index, RUN_ID, task_index, None, output, False, 1)
        )
    return context.outbox[-1][1]


def create_scheduler(worker_id):
    host = Mock(get_time=Mock(return_value=0.0))
    scheduler = Scheduler(worker_id, 2, host, Mock(), Random(0))
    scheduler.add_neighbor("neighbor")
    return scheduler, host


def test_each_holder_claims_all_readers_of_its_tiles():
    committer, host = create_scheduler("committer")
    task = Mock(run=committer.track_run(RUN_ID))
    committer.placer.accept_result(task, commit_tiles_and_mean(4 * MIB))
    delegations = dict(call.args for call in host.send_to_peer.call_args_list)
    assert list(delegations) == ["holder-0", "holder-1"]
    holder, host = create_scheduler("holder-0")
    holder.handle_peer_message("committer", delegations["holder-0"])
    claim = host.send_to_store.call_args.args[1]
    assert [task_index for task_index, _ in claim.tasks] == list(range(2, 2 * TILE_COUNT, 4))


@pytest.mark.parametrize(("tile_size", "expected_count"), [(60 * KIB, 1), (MIB, TILE_COUNT)])
def test_only_readers_of_large_inputs_are_all_described(tile_size, expected_count):
    assert len(commit_tiles_and_mean(tile_size).specs) == expected_count
