import asyncio
import contextlib
import random
import zlib

import msgspec
import pytest

from caravel.protocol.client_messages import DeleteRun, PutUser, UserInfo, WithdrawRun
from caravel.protocol.errors import RunNotFoundError, RunStateError, StaleReceiptsError
from caravel.protocol.identifiers import compute_content_blob_id
from caravel.protocol.tasks import BlobReceipt, TaskOutput
from caravel.protocol.worker_messages import ClaimTasks, CommitTask
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.commands import (
    AddRetry,
    AddRun,
    Batch,
    CancelActiveRun,
    ClientCommand,
    JoinParts,
    OperationPart,
    ReleaseWorker,
    decode_batch,
    encode_batch,
)
from caravel.store.history.run_history import RunHistory
from caravel.store.runs.record import RunHeader, create_record, encode_record
from caravel.store.runs.table import RunTable
from caravel.store.state import ShardState
from tests.store_support import build_plan

RUN_IDS = [f"{index:028x}" for index in range(30)]
BLOB_IDS = sorted(compute_content_blob_id(bytes([index])) for index in range(12))
PLAN = build_plan()


@contextlib.contextmanager
def open_state(path):
    ledger = BlobLedger(replica_count=1)
    ledger.apply_membership({0: 7}, 1)
    with contextlib.closing(RunHistory(path)) as history:
        history.open(min_index=0)
        yield ShardState(history, ledger)


@pytest.fixture
def state(tmp_path):
    with open_state(tmp_path / "history") as shard_state:
        yield shard_state


def build_add_run(run_id, key=None, blob_ids=(), gc_epoch=0, user="ada"):
    plan = msgspec.structs.replace(PLAN, stored_blob_ids=list(blob_ids))
    return AddRun(RunHeader(run_id, None, user, 0), plan, 1, [BlobReceipt(0, 7, gc_epoch)], key)


def build_add_retry(run_id, new_run_id):
    record = create_record(RunHeader(run_id, None, "ada", 0), PLAN, 0.0)
    return AddRetry(RunHeader(new_run_id, None, "ada", 0), zlib.compress(encode_record(record)), 1)


def build_commit(run_id, task_index=0):
    output = TaskOutput(bytes(16), 1, b"x", 0.0, 0.0)
    return CommitTask("worker", 1, run_id, task_index, None, output, False, 1)


def apply_operations(state, *operations):
    commands = [ClientCommand(0, operation) for operation in operations]
    return [outcome for _, outcome in state.apply_batch(1, Batch(1.0, commands), True).outcomes]


@pytest.mark.parametrize("is_written", [False, True])
def test_withdrawn_run_is_never_saved_and_a_saved_one_stays(state, is_written):
    saved_id, late_id = RUN_IDS[:2]
    withdrawals = WithdrawRun(saved_id), WithdrawRun(late_id), WithdrawRun(late_id)
    outcomes = apply_operations(state, build_add_run(saved_id), *withdrawals)
    assert outcomes == [saved_id, saved_id, None, None]
    if is_written:
        asyncio.run(state.history.sync())
    outcomes = apply_operations(state, build_add_run(late_id), build_add_retry(saved_id, late_id))
    assert list(map(type, outcomes)) == [RunStateError] * 2
    assert list(state.table.runs) == [saved_id]


def test_operation_in_parts_survives_a_snapshot_and_ignores_cut_off_parts(state):
    data = msgspec.msgpack.encode(build_add_run(RUN_IDS[0]))
    for commands, part_count in (
        ([OperationPart(b"cut off", True)], 1),
        ([ReleaseWorker("worker")], 0),
        ([OperationPart(b"cut off", True)], 1),
        ([OperationPart(data[:9], True), OperationPart(data[9:20], False)], 2),
        ([OperationPart(data[20:], False), ClientCommand(0, JoinParts())], 0),
    ):
        state.apply_batch(1, decode_batch(encode_batch(Batch(1.0, commands))), True)
        state.restore_snapshot(snapshot := state.create_snapshot())
        assert len(snapshot.operation_parts) == part_count
    assert list(state.table.runs) == RUN_IDS[:1]


def test_repeated_submission_does_not_recreate_a_deleted_run(state):
    run_id = RUN_IDS[0]
    submission = build_add_run(run_id)
    outcomes = apply_operations(
        state, submission, CancelActiveRun(run_id, "ada"), DeleteRun(run_id), submission
    )
    assert outcomes == [run_id, None, None, run_id]
    assert not state.table.runs
    assert state.get_history_state(run_id) == "deleted"


def test_idempotency_keys_are_scoped_by_user(state):
    outcomes = apply_operations(
        state,
        build_add_run(RUN_IDS[0], "key"),
        build_add_run(RUN_IDS[1], "key"),
        build_add_run(RUN_IDS[2], "key", user="bob"),
    )
    assert outcomes == [RUN_IDS[0], RUN_IDS[0], RUN_IDS[2]]


def test_active_run_cannot_be_deleted(state):
    _, outcome = apply_operations(state, build_add_run(RUN_IDS[0]), DeleteRun(RUN_IDS[0]))
    assert isinstance(outcome, RunStateError)


def test_retry_logged_after_a_deletion_is_refused(state):
    run_id = RUN_IDS[0]
    apply_operations(state, build_add_run(run_id), CancelActiveRun(run_id, "ada"))
    _, outcome = apply_operations(state, DeleteRun(run_id), build_add_retry(run_id, RUN_IDS[1]))
    assert isinstance(outcome, RunNotFoundError)


def test_stale_receipts_save_neither_the_run_nor_its_key(state):
    state.apply_batch(1, Batch(1.0, [CollectBlobs(BLOB_IDS)]), True)
    stale_outcome, current_outcome = apply_operations(
        state,
        build_add_run(RUN_IDS[0], "key", BLOB_IDS, gc_epoch=0),
        build_add_run(RUN_IDS[1], "key", BLOB_IDS, gc_epoch=1),
    )
    assert isinstance(stale_outcome, StaleReceiptsError)
    assert current_outcome == RUN_IDS[1]


def test_revocation_survives_a_delayed_grant(state):
    grant, revocation = (PutUser(UserInfo("ada", "user", "01", flag)) for flag in (False, True))
    apply_operations(state, grant, revocation, grant)
    assert state.is_revoked("01")


@pytest.mark.parametrize("task_index", [1, 99, -1, -99])
def test_task_index_out_of_range_does_not_stop_the_batch(state, task_index):
    apply_operations(state, build_add_run(RUN_IDS[0]))
    commands = [
        build_commit(RUN_IDS[0], task_index),
        ClaimTasks("worker", 2, RUN_IDS[0], [(0, 1), (task_index, 1)]),
        build_commit(RUN_IDS[0]),
    ]
    effects = state.apply_batch(2, Batch(2.0, commands), True)
    assert [result.info.status for result in effects.final_results] == ["completed"]


def generate_command(generator):
    run_id = generator.choice(RUN_IDS)
    key = generator.choice([None, str(generator.randrange(8))])
    operations = [
        build_add_run(run_id, key, generator.sample(BLOB_IDS, 2), generator.randrange(80)),
        build_add_retry(run_id, generator.choice(RUN_IDS)),
        CancelActiveRun(run_id, "ada"),
        DeleteRun(run_id),
    ]
    commands = [ClientCommand(0, operation) for operation in operations]
    collection = CollectBlobs(generator.sample(BLOB_IDS, 4))
    claim = ClaimTasks("worker", 1, run_id, [(0, 1)])
    commands += [build_commit(run_id), collection, claim, ReleaseWorker("worker")]
    return generator.choice(commands)


def generate_log(generator):
    return [
        encode_batch(Batch(float(index), [generate_command(generator) for _ in range(5)]))
        for index in range(100)
    ]


async def trace_log(state, payloads, generator, sync_probability):
    trace = []
    for log_index, payload in enumerate(payloads, start=1):
        effects = state.apply_batch(log_index, decode_batch(payload), True)
        snapshot = msgspec.msgpack.encode(await state.capture_snapshot())
        trace.append((repr(effects.outcomes), snapshot, state.find_referenced_blobs(BLOB_IDS)))
        if generator.random() < sync_probability:
            await state.history.sync()
    return trace


@pytest.mark.parametrize("seed", range(10))
def test_replay_over_a_newer_history_file_is_deterministic(tmp_path, seed):
    generator = random.Random(seed)
    payloads = generate_log(generator)
    with open_state(tmp_path / "never-synced") as state:
        expected_trace = asyncio.run(trace_log(state, payloads, generator, 0))
    for entry_count in (40, 70, 100, 100):
        with open_state(tmp_path / "restarted") as state:
            trace = asyncio.run(trace_log(state, payloads[:entry_count], generator, 0.2))
            assert trace == expected_trace[:entry_count]
            assert state.list_referenced_blobs(b"", 3) == sorted(trace[-1][2])[:3]


@pytest.mark.parametrize("seed", range(10))
def test_snapshot_excludes_batches_applied_while_it_is_encoded(state, seed):
    async def compare_snapshots():
        expected_snapshots, captures = [], []
        for log_index, payload in enumerate(generate_log(random.Random(seed)), start=1):
            state.apply_batch(log_index, decode_batch(payload), True)
            expected_snapshots.append(state.create_snapshot())
            captures.append(state.capture_snapshot())
        assert await asyncio.gather(*captures) == expected_snapshots

    asyncio.run(compare_snapshots())


@pytest.mark.parametrize("seed", range(10))
def test_outstanding_task_count_is_the_sum_over_the_runs(state, seed):
    for log_index, payload in enumerate(generate_log(random.Random(seed)), start=1):
        state.apply_batch(log_index, decode_batch(payload), True)
        expected_count = sum(run.remaining_task_count for run in state.table.runs.values())
        restored_table = RunTable(state.table.context, state.table.create_snapshot())
        assert state.table.count_outstanding_tasks() == expected_count
        assert restored_table.count_outstanding_tasks() == expected_count
