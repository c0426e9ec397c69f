"""A run above `segment_task_count` is staged, started, captured and archived in bounded steps."""

import asyncio
import contextlib
import cProfile
import itertools
import pstats
import zlib
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from caravel.protocol import time_slices
from caravel.protocol.client_messages import DeleteRun, RunResult
from caravel.protocol.errors import (
    GraphError,
    GraphTooLargeError,
    InvalidArgumentError,
    StaleReceiptsError,
)
from caravel.protocol.identifiers import generate_retry_run_id
from caravel.protocol.plan_packing import measure_plan_size, pack_plan, unpack_plan
from caravel.protocol.quotas import Quota, UpdateQuotas
from caravel.protocol.tasks import AttemptFailure, BlobReceipt, TaskOutput
from caravel.protocol.time_slices import SlicedCall
from caravel.protocol.worker_messages import CommitTask, FailAttempt
from caravel.store import snapshot_files
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import (
    AddRetry,
    AddRun,
    AddStagedRun,
    Batch,
    CancelActiveRun,
    ClientCommand,
    StageRun,
    encode_batch,
)
from caravel.store.history.run_history import RunHistory
from caravel.store.leader.quotas.enforcer import QuotaEnforcer
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.runs import columns
from caravel.store.runs.deferred_tasks import AdvanceRun
from caravel.store.runs.record import RunHeader, decode_record, is_segmented
from caravel.store.runs.rules import CURRENT_RULES
from caravel.store.staged_runs import encode_retry_archive, encode_submission
from caravel.store.state import ShardSnapshot, ShardState
from tests.data_support import run_in_event_loop
from tests.run_driver import build_plan, build_template

SEGMENT_TASK_COUNT = 8
RULES = replace(CURRENT_RULES, segment_task_count=SEGMENT_TASK_COUNT)
RUN_ID = f"{1:028x}"
RECEIPTS = [BlobReceipt(0, 7, 0)]
FLAT_INPUTS = [[]] * 10
FAN_OUT_INPUTS = [[], *[[0]] * 10]


class Shard:
    def __init__(self, history):
        ledger = BlobLedger(replica_count=1)
        ledger.apply_membership({0: 7}, 1)
        self.state = ShardState(history, ledger, SlicedCall.start)
        self._log_indices = itertools.count(1)

    @property
    def record(self):
        return self.state.table.runs[RUN_ID].record

    def apply_commands(self, *commands):
        batch = Batch(1.0, list(commands), RULES)
        return self.state.apply_batch(next(self._log_indices), batch, is_leader=True)

    def apply_operation(self, operation):
        return self.apply_commands(ClientCommand(0, operation)).outcomes[0][1]

    def commit_tasks(self, *task_indices):
        outputs = {x: TaskOutput(bytes([x]) * 16, 10**6, None, 0.0, 0.0) for x in task_indices}
        for index, output in outputs.items():
            output.receipts = RECEIPTS
            effects = self.apply_commands(
                CommitTask("worker", 1, RUN_ID, index, None, output, False, 1)
            )
        return effects

    def run_to_end(self):
        while run := self.state.table.runs.get(RUN_ID):
            if run.record.assignments:
                effects = self.commit_tasks(min(run.record.assignments))
            else:
                effects = self.apply_commands(AdvanceRun(RUN_ID))
        return effects


@pytest.fixture
def shard(tmp_path, monkeypatch):
    monkeypatch.setattr(columns, "SEGMENT_LENGTH", 3)
    monkeypatch.setattr(time_slices, "SLICE_DURATION_S", -1.0)
    with contextlib.closing(RunHistory(tmp_path / "history")) as history:
        history.open(min_index=0)
        yield Shard(history)


def build_add_run(inputs, finish_branches=False):
    plan = build_plan(inputs, [build_template(retries=0)] * len(inputs))
    return AddRun(RunHeader(RUN_ID, None, "ada", 0, finish_branches), plan, 1, RECEIPTS, None)


def list_parts(operation):
    data, run_id = encode_submission(operation), operation.header.run_id
    return [StageRun(run_id, data[:50], True, False), StageRun(run_id, data[50:], False, True)]


def test_new_leader_applies_the_quota_to_a_large_run(shard):
    shard.apply_operation(UpdateQuotas([Quota("ada", 2)]))
    shard.apply_operation(build_add_run(FLAT_INPUTS))
    shard.state.start_call = SlicedCall.finish
    gateway = WorkerGateway(shard.state, Mock(), list)
    QuotaEnforcer(shard.state, gateway, Mock(), Mock())
    assert is_segmented(shard.record)
    assert gateway.hints.get_run_hints(RUN_ID).get_summary().max_slots == 2


def test_packed_plan_is_smaller_and_unpacks_to_the_original():
    plan = build_plan([[], *[[index] for index in range(3000)]])
    packed_plan = pack_plan(plan)
    assert len(msgspec.msgpack.encode(packed_plan)) < measure_plan_size(plan) / 10
    assert measure_plan_size(packed_plan) == pytest.approx(measure_plan_size(plan), abs=100)
    assert unpack_plan(packed_plan) == plan


@pytest.mark.parametrize(
    ("fields", "error_type"),
    [
        ({"column_sizes": [4]}, GraphError),
        ({"column_sizes": [2**30] * 14}, GraphTooLargeError),
        ({"template_indices": b"not zlib"}, GraphError),
        ({"template_indices": zlib.compress(bytes(10**7))}, GraphError),
        ({"template_indices": zlib.compress(bytes(40))[:-2]}, GraphError),
    ],
)
def test_malformed_packed_plan_is_refused(fields, error_type):
    with pytest.raises(error_type):
        unpack_plan(replace(pack_plan(build_plan(FLAT_INPUTS)), **fields))


@pytest.mark.parametrize("inputs", [FLAT_INPUTS, FAN_OUT_INPUTS])
def test_tasks_become_ready_in_bounded_steps(shard, inputs):
    shard.apply_operation(build_add_run(inputs))
    if inputs is FAN_OUT_INPUTS:
        shard.apply_commands(AdvanceRun(RUN_ID))
        shard.commit_tasks(0)
    ready_counts = [len(shard.record.assignments)]
    for _ in range(3):
        shard.state.restore_snapshot(shard.state.create_snapshot())
        shard.apply_commands(AdvanceRun(RUN_ID))
        ready_counts.append(len(shard.record.assignments))
    assert ready_counts == [4, 8, 10, 10]
    assert shard.record.epochs == [1] * len(inputs)
    assert len(set(shard.record.ready_indices[1:])) == 1


@run_in_event_loop
async def test_failed_run_finishes_its_deferred_branches(shard):
    shard.apply_operation(build_add_run(FLAT_INPUTS, finish_branches=True))
    failure = AttemptFailure("exception", "OSError", "")
    shard.apply_commands(FailAttempt("worker", 1, RUN_ID, 0, 1, failure))
    [result] = shard.run_to_end().final_results
    assert (result.info.status, result.info.committed_count) == ("failed", 9)
    await shard.state.history.sync()


@run_in_event_loop
async def test_snapshot_has_the_state_of_its_start_although_commits_follow(
    shard, tmp_path, monkeypatch
):
    monkeypatch.setattr(snapshot_files, "MIN_UNCOPIED_SIZE", 40)
    shard.apply_operation(build_add_run([[], *[[index] for index in range(20)]]))
    shard.commit_tasks(0, 1, 2, 3)
    shard.apply_operation(StageRun(f"{2:028x}", bytes(100), True, False))
    expected_snapshot = shard.state.create_snapshot()
    capture = shard.state.capture_snapshot()
    task = asyncio.create_task(
        snapshot_files.write_snapshot(tmp_path, capture, shard.state.history)
    )
    for task_index in range(4, 20):
        shard.commit_tasks(task_index)
        await asyncio.sleep(0)
    await task
    data = (tmp_path / snapshot_files.STATE_FILE_NAME).read_bytes()[1:]
    assert msgspec.msgpack.decode(data, type=ShardSnapshot) == expected_snapshot
    assert type(shard.record.outputs) is columns.TaskColumn


@run_in_event_loop
async def test_staged_run_is_built_between_entries_and_survives_snapshots(shard):
    operation = build_add_run(FLAT_INPUTS)
    first_part, last_part = list_parts(replace(operation, plan=pack_plan(operation.plan)))
    for part in first_part, first_part, last_part:  # A new leader starts again.
        shard.apply_operation(part)
        shard.state.restore_snapshot(shard.state.create_snapshot())
    payload = encode_batch(Batch(1.0, [ClientCommand(0, AddStagedRun(RUN_ID))]))
    assert shard.state.must_wait_for_call(payload) and not shard.state.is_saved(RUN_ID)
    await shard.state.staged_runs.builds[RUN_ID].wait()
    assert not shard.state.must_wait_for_call(payload)
    assert shard.apply_operation(AddStagedRun(RUN_ID)) == RUN_ID
    assert shard.record.plan == operation.plan and is_segmented(shard.record)
    assert not shard.state.create_snapshot().staged_runs
    assert shard.state.find_referenced_blobs(operation.plan.stored_blob_ids)


def test_staged_run_without_its_last_part_is_not_saved(shard):
    shard.apply_operation(list_parts(build_add_run(FLAT_INPUTS))[0])
    assert type(shard.apply_operation(AddStagedRun(RUN_ID))) is InvalidArgumentError
    assert not (shard.state.is_saved(RUN_ID) or shard.state.staged_runs.runs)


@run_in_event_loop
@pytest.mark.parametrize("deletion_step", [0, 3, 10**6])
async def test_blobs_stay_referenced_through_the_archiving_until_a_deletion(shard, deletion_step):
    shard.apply_operation(build_add_run(FLAT_INPUTS))
    record, state = shard.record, shard.state
    assert shard.run_to_end().archiving_run_ids == [RUN_ID]
    blob_ids = [output.get_blob_id(RUN_ID) for output in record.outputs]
    sync = asyncio.create_task(state.history.sync())
    for step in itertools.count():
        assert state.get_history_state(RUN_ID) == "finished"
        assert state.find_referenced_blobs(blob_ids) == set(blob_ids)
        if step == deletion_step or sync.done():
            break
        await (asyncio.wait([sync], timeout=0.01) if step > 3 else asyncio.sleep(0))
    effects = shard.apply_commands(ClientCommand(0, DeleteRun(RUN_ID)))
    assert set(blob_ids) <= set(effects.released_blob_ids)
    assert not state.find_referenced_blobs(blob_ids)
    await sync


@run_in_event_loop
async def test_reads_and_a_retry_wait_for_the_archive(shard):
    shard.apply_operation(build_add_run(FLAT_INPUTS))
    record, history = shard.record, shard.state.history
    shard.commit_tasks(1, 2)
    shard.apply_commands(
        FailAttempt("worker", 1, RUN_ID, 0, 1, AttemptFailure("exception", "", ""))
    )
    result = msgspec.msgpack.decode(await history.read_detail(RUN_ID, "result"), type=RunResult)
    assert [output.task_index for output in result.outputs] == [1, 2]
    failed_record = decode_record(await history.read_detail(RUN_ID, "archive"))
    assert failed_record == record
    header = replace(record.header, run_id=generate_retry_run_id(RUN_ID))
    for part in list_parts(AddRetry(header, encode_retry_archive(failed_record), 1)):
        shard.apply_operation(part)
    assert shard.apply_operation(AddStagedRun(header.run_id)) == header.run_id
    assert list(shard.state.table.runs[header.run_id].record.assignments) == [0, 3, 4, 5]


@run_in_event_loop
async def test_unreachable_column_is_freed_in_steps(monkeypatch):
    class Item:
        def __del__(self):
            freed_items.append(None)

    monkeypatch.setattr(columns.TaskColumn, "release_loop", asyncio.get_running_loop())
    monkeypatch.setattr(columns, "_RELEASED_ITEM_COUNT", 2)
    freed_items, freed_counts = [], []
    columns.TaskColumn().extend(Item() for _ in range(6))
    for _ in range(4):
        freed_counts.append(len(freed_items))
        await asyncio.sleep(0)
    assert freed_counts == [0, 2, 4, 6]


@run_in_event_loop
async def test_entries_that_add_and_end_a_run_do_not_grow_with_it(shard):
    def count_calls(operation):
        with cProfile.Profile() as profile:
            shard.apply_operation(operation)
        return pstats.Stats(profile).total_calls

    call_counts = []
    for task_count in 100, 3000:
        operation = build_add_run([[]] * task_count)
        run_id = operation.header.run_id = f"{task_count:028x}"
        for part in list_parts(operation):
            shard.apply_operation(part)
        await shard.state.staged_runs.builds[run_id].wait()
        call_counts.append(count_calls(AddStagedRun(run_id)))
        call_counts[-1] += count_calls(CancelActiveRun(run_id, "ada"))
        await shard.state.history.sync()
    assert call_counts[1] < 2 * call_counts[0]


@run_in_event_loop
async def test_pipeline_run_is_refused_alike_before_and_after_another_runs_archiving(shard):
    """Its pipeline has been deleted, and only a finished run references its code."""
    shard.apply_operation(build_add_run(FLAT_INPUTS))
    shard.run_to_end()
    operation = build_add_run([[]])
    operation.header.run_id, operation.header.pipeline = f"{2:028x}", Mock()
    assert type(shard.apply_operation(operation)) is StaleReceiptsError
    await shard.state.history.sync()
    assert type(shard.apply_operation(operation)) is StaleReceiptsError
