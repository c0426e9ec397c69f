"""No submission, commit or returned graph that passes the checks stops a replica."""

import asyncio
import contextlib
import math
import random
import zlib
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest

from caravel.protocol.client_messages import DeleteRun, ListRuns, PutUser
from caravel.protocol.errors import CaravelError, InvalidArgumentError
from caravel.protocol.identifiers import compute_digest, generate_retry_run_id
from caravel.protocol.limits import MAX_RAFT_PAYLOAD_SIZE
from caravel.protocol.plan import ReturnedGraph
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.reuse_matching import compute_signature
from caravel.protocol.run_data_messages import ImportedOutput, RunImports
from caravel.protocol.tasks import AttemptFailure, BlobReceipt, OutputReference, TaskOutput
from caravel.protocol.usage_messages import ListUsage
from caravel.protocol.worker_messages import (
    ClaimTasks,
    CommitTask,
    FailAttempt,
    Heartbeat,
    Register,
    RestoreOutputs,
    WorkerToStore,
)
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import (
    AddRetry,
    AddRun,
    Batch,
    CancelActiveRun,
    ClientCommand,
    ReleaseWorker,
    decode_batch,
    encode_batch,
)
from caravel.store.history.run_history import RunHistory
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.command_checks import check_operation
from caravel.store.leader.output_imports import validate_imports
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.read_tokens import create_output_token
from caravel.store.runs.record import RunHeader, decode_record
from caravel.store.runs.reports import list_tasks
from caravel.store.state import ShardState
from caravel.worker.execution.returned_graphs import decode_returned_graph
from tests.run_driver import build_plan, build_template

RECEIPTS = [BlobReceipt(0, 7, 0)]
WORKER_IDS = ["127.0.0.1:1/a", "127.0.0.1:2/b"]
INTEGERS = [-(2**63), -1, 0, 1, 2, 3, 7, 65_536, 2**41, 2**60, 2**63 - 1, 2**64 - 1]
FLOATS = [math.nan, math.inf, -math.inf, -1.0, 0.0, 5e-324, 1e9, 1e18, 1.7e308]
TEXTS = ["", "\0", "a=b=c", "ü" * 256, "Task warning: {"]


def list_fields(value):
    """Yield the container and the key of each field that is nested in a decoded message."""
    items = enumerate(value) if isinstance(value, list) else list(value.items())
    for key, item in items:
        yield value, key
        if isinstance(item, list | dict):
            yield from list_fields(item)


def mutate_value(generator, value):
    match value:
        case bool():
            return not value
        case int():
            return generator.choice(INTEGERS)
        case float():
            return generator.choice(FLOATS)
        case str():
            return generator.choice(TEXTS)
        case bytes() if value and generator.random() < 0.7:
            data = bytearray(value)
            data[generator.randrange(len(data)) // 4 * 4] = generator.randrange(5)
            return bytes(data)
        case bytes():
            return generator.choice([b"", value * 2, bytes(4)])
        case list():
            return generator.choice([[], value[1:], value * 2])
        case dict():
            return {mutate_value(generator, key): item for key, item in value.items()}
    return generator.choice([*INTEGERS, *FLOATS, b""])


def mutate_message(generator, message):
    """Return `message` as a peer would decode it, with up to three changed fields."""
    encoded_fields = msgspec.msgpack.encode(message)
    for _ in range(20):
        fields = msgspec.msgpack.decode(encoded_fields)
        for _ in range(generator.choice([0, 1, 1, 2, 3])):
            container, key = generator.choice(list(list_fields(fields)) or [([0], 0)])
            container[key] = mutate_value(generator, container[key])
        with contextlib.suppress(msgspec.ValidationError):
            return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=type(message))
    return message


def generate_plan(generator, has_one_output=False):
    task_count = generator.randint(1, 6)
    inputs = [
        sorted(generator.sample(range(index), generator.randint(0, index)))
        for index in range(task_count)
    ]
    if has_one_output:
        inputs[-1] = list(range(task_count - 1))
    templates = [build_template(is_checkpoint=generator.random() < 0.3) for _ in inputs]
    return build_plan(inputs, templates)


def generate_import(generator):
    digest, size = generator.randbytes(16), generator.choice([10_000, 2**41, 2**60])
    reference = OutputReference(0, digest, size, None, 0, None, True)
    return ImportedOutput(f"{1:028x}", reference, b"token" * 2, WORKER_IDS[0], 1.0)


class FuzzedShard:
    """A leader with its gateways and a follower, each with a history file."""

    def __init__(self, directory, stack):
        self.leader, self.follower = (self.open_state(directory / name, stack) for name in "ab")
        self.payloads = []
        raft = SimpleNamespace(propose=lambda payload: self.payloads.append(payload) or True)
        self.batcher = CommandBatcher(raft, self.leader.count_ready_tasks)
        self.batcher._compute_round_delay_s = lambda: 0.0
        self.log_index = 0
        self.start_gateway()

    def open_state(self, path, stack):
        ledger = BlobLedger(replica_count=1)
        ledger.apply_membership({0: 7}, 1)
        history = stack.enter_context(contextlib.closing(RunHistory(path)))
        history.open(min_index=0)
        return ShardState(history, ledger)

    def start_gateway(self):
        self.gateway = WorkerGateway(self.leader, self.batcher, list)
        self.connections = {}
        for worker_id in WORKER_IDS:
            connection = self.connections[worker_id] = Mock(is_writing_paused=False)
            connection.send = connection.defer_message = self.encode_message
            self.gateway.accept_connection(connection)
            connection.on_message(Register(worker_id, worker_id, 4, "3.11", 2**30))

    def encode_message(self, message, *arguments, **options):
        msgspec.msgpack.encode(message)

    def send_message(self, worker_id, message):
        data = msgspec.msgpack.encode(message)
        self.connections[worker_id].on_message(msgspec.msgpack.decode(data, type=WorkerToStore))
        self.apply_proposals()

    def execute_operation(self, operation):
        check_operation(operation)
        self.batcher.add_command(ClientCommand(0, operation))
        self.apply_proposals()

    def apply_proposals(self):
        self.batcher.propose_batches()
        while self.payloads:
            self.log_index += 1
            payload = self.payloads.pop(0)
            assert len(payload) <= MAX_RAFT_PAYLOAD_SIZE
            self.follower.apply_batch(self.log_index, decode_batch(payload), is_leader=False)
            batch = self.batcher.proposed_batches.popleft()
            self.gateway.handle_effects(self.leader.apply_batch(self.log_index, batch, True))
            self.batcher.propose_batches()

    async def check_state(self):
        snapshots = []
        for state in (self.leader, self.follower):
            await state.history.sync()
            snapshots.append(msgspec.msgpack.encode(state.create_snapshot()))
            rows, _ = await state.history.read_usage(ListUsage())
            for row in msgspec.msgpack.decode(msgspec.msgpack.encode(rows)):
                assert all(0 <= value < math.inf for value in row[1:-1])  # The last is the team.
        assert snapshots[0] == snapshots[1]


def submit_run(shard, generator):
    plan, imports = generate_plan(generator), None
    header = RunHeader(f"00{generator.randbytes(13).hex()}", None, "ada", 0)
    header.finish_branches = generator.random() < 0.5
    if generator.random() < 0.5:
        table = {compute_signature(b"call", []): [generate_import(generator) for _ in range(3)]}
        indices = list(range(plan.task_count))
        references = {index: generate_import(generator) for index in indices[:2]}
        imports = mutate_message(generator, RunImports(references, {}, table, indices, indices))
    plan = mutate_message(generator, plan)
    plan.python_version = "3.11"
    validate_plan(plan)
    operation = AddRun(header, plan, 0, RECEIPTS, None, imports=imports)
    if imports is not None:
        validate_imports(imports, plan, lambda *_: b"token")
        outputs = imports.list_outputs()
        operation.copy_receipts = {x.reference.get_blob_id(x.run_id): RECEIPTS for x in outputs}
    shard.execute_operation(operation)


def generate_returned_graph(generator, spec):
    plan = generate_plan(generator, has_one_output=True)
    positions = {0: 0} if spec.inputs and plan.task_count > 1 else {}
    graph = mutate_message(generator, ReturnedGraph(plan, positions, [b"call"] * plan.task_count))
    return decode_returned_graph(spec, msgspec.msgpack.encode((graph, {})))


def finish_task(shard, generator, run):
    worker_id, record = generator.choice(WORKER_IDS), run.record
    task_index = generator.choice(list(record.assignments))
    worker_id = record.assignments[task_index].owner or worker_id
    header = worker_id, generator.getrandbits(32), run.run_id
    shard.send_message(worker_id, ClaimTasks(*header, [(task_index, record.epochs[task_index])]))
    if task_index not in record.assignments:
        return
    epoch, choice = record.epochs[task_index], generator.random()
    if choice < 0.15:
        failure = mutate_message(generator, AttemptFailure("exception", "OSError", "message"))
        command = FailAttempt(*header, task_index, epoch, failure)
    elif choice < 0.25:
        outputs = [(x.task_index, x.generation) for x in run.build_spec(task_index).inputs]
        command = RestoreOutputs(*header, outputs)
    else:
        output = TaskOutput(compute_digest(b"output"), 10**6, None, 1e9, 0.1, log_text="text")
        output = mutate_message(generator, output)
        output.receipts = RECEIPTS
        if choice > 0.75:
            output.returned_graph = generate_returned_graph(generator, run.build_spec(task_index))
        command = CommitTask(
            *header, task_index, epoch, output, bool(record.outputs[task_index]), 8
        )
    shard.send_message(worker_id, command)


async def use_finished_run(shard, generator):
    if not (infos := await shard.leader.history.list_runs(ListRuns(10))):
        return
    info = generator.choice(sorted(infos, key=lambda info: info.id))
    archive = await shard.leader.history.read_detail(info.id, "archive")
    record = decode_record(archive)
    msgspec.msgpack.encode(list_tasks(record, 0, 100))
    if info.status == "failed" and generator.random() < 0.5:
        run_id = f"00{generator.randbytes(7).hex()}{generate_retry_run_id(info.id)[16:]}"
        header = msgspec.structs.replace(record.header, run_id=run_id, retry_of=info.id)
        shard.execute_operation(AddRetry(header, zlib.compress(archive), 0))
    else:
        shard.execute_operation(DeleteRun(info.id))


async def take_step(shard, generator):
    runs = [run for run in shard.leader.table.runs.values() if run.record.assignments]
    choice = generator.random()
    if choice < 0.15 or not runs:
        submit_run(shard, generator)
    elif choice < 0.85:
        finish_task(shard, generator, generator.choice(runs))
    elif choice < 0.9:
        await use_finished_run(shard, generator)
    elif choice < 0.92:
        slot_s = generator.choice(FLOATS)
        shard.execute_operation(CancelActiveRun(generator.choice(runs).run_id, "ada", [], slot_s))
    elif choice < 0.94:
        shard.batcher.add_command(ReleaseWorker(generator.choice(WORKER_IDS), True))
    elif choice < 0.95:
        shard.start_gateway()  # As after an election, the hints are rebuilt from the records.
    else:
        run_ids = [run.run_id for run in runs]
        heartbeat = Heartbeat(run_ids, 0, 0, 0, is_complete=True, deferred_run_ids=run_ids)
        shard.send_message(generator.choice(WORKER_IDS), heartbeat)
        shard.gateway.handle_tick()


@pytest.mark.parametrize("seed", range(4))
def test_checked_commands_apply_and_archive(tmp_path, seed):
    async def fuzz_shard():
        generator = random.Random(seed)
        with contextlib.ExitStack() as stack:
            shard = FuzzedShard(tmp_path, stack)
            for step in range(1, 1001):
                with contextlib.suppress(CaravelError):
                    await take_step(shard, generator)
                shard.apply_proposals()
                assert math.isfinite(shard.batcher._mean_interval_s)
                if step % 500 == 0:
                    await shard.check_state()
            assert shard.leader.table.committed_task_count > 100
            assert shard.leader.change_index > 20

    asyncio.run(fuzz_shard())


def test_logged_values_of_an_earlier_release_apply_and_archive(tmp_path):
    """0.4.0 logged these values unchecked, and then stopped at each start."""

    async def replay_log():
        plan, imports = build_plan([[]] * 40), {}
        for index in range(39):
            imports[index] = generate_import(random.Random(index))
            imports[index].reference.size = 2**60
        receipts = {x.reference.get_blob_id(x.run_id): RECEIPTS for x in imports.values()}
        header = RunHeader(f"{2:028x}", None, "ada", 0)
        operation = AddRun(header, plan, 0, RECEIPTS, None, b"", RunImports(imports), receipts)
        output = TaskOutput(bytes(16), 0, None, 0.0, 0.0, RECEIPTS)
        output.size, output.started_at, output.duration_s = 2**64 - 1, math.inf, math.nan
        commands = [
            ClientCommand(0, operation),
            ClaimTasks(WORKER_IDS[0], 0, header.run_id, [(39, 0)]),
            CommitTask(WORKER_IDS[0], 1, header.run_id, 39, None, output, False, 0),
        ]
        payload = encode_batch(Batch(1e9, commands))
        with contextlib.ExitStack() as stack:
            shard = FuzzedShard(tmp_path, stack)
            for state in (shard.leader, shard.follower):
                state.apply_batch(1, decode_batch(payload), is_leader=False)
            await shard.check_state()
            return await shard.leader.history.list_runs(ListRuns(10))

    assert [info.status for info in asyncio.run(replay_log())] == ["completed"]


def test_import_with_a_changed_size_is_refused():
    output = generate_import(random.Random(0))
    output.reference.size = 10_000
    blob_id = output.reference.get_blob_id(output.run_id)
    output.read_token = create_output_token(compute_digest, blob_id, 10_000)
    validate_imports(RunImports({0: output}), build_plan([[]]), compute_digest)
    output.reference.size += 1
    with pytest.raises(CaravelError, match="changed size=10001"):
        validate_imports(RunImports({0: output}), build_plan([[]]), compute_digest)


def test_operation_that_followers_cannot_decode_is_refused():
    with pytest.raises(InvalidArgumentError, match="PutUser has an invalid field"):
        check_operation(PutUser("ada"))


def test_oversized_failure_fits_in_a_log_entry(tmp_path):
    async def fail_task():
        with contextlib.ExitStack() as stack:
            shard, header = FuzzedShard(tmp_path, stack), RunHeader(f"{2:028x}", None, "ada", 0)
            shard.execute_operation(AddRun(header, build_plan([[]]), 0, RECEIPTS, None))
            sender = WORKER_IDS[0], 0, header.run_id
            shard.send_message(WORKER_IDS[0], ClaimTasks(*sender, [(0, 0)]))
            failure = AttemptFailure("serialization", "Error", "x" * MAX_RAFT_PAYLOAD_SIZE)
            epoch = shard.leader.table.runs[header.run_id].record.epochs[0]
            shard.send_message(WORKER_IDS[0], FailAttempt(*sender, 0, epoch, failure))
            return await shard.follower.history.list_runs(ListRuns(10))

    assert [info.status for info in asyncio.run(fail_task())] == ["failed"]


def test_held_commands_keep_their_order_and_let_a_submission_pass(tmp_path):
    async def hold_commands():
        with contextlib.ExitStack() as stack:
            shard, header = FuzzedShard(tmp_path, stack), RunHeader(f"{2:028x}", None, "ada", 0)
            shard.batcher.set_task_hold(True)
            shard.execute_operation(AddRun(header, build_plan([[]]), 0, RECEIPTS, None))
            record = shard.follower.table.runs[header.run_id].record
            assignments, tasks = record.assignments, [(0, record.epochs[0])]
            for worker_id in WORKER_IDS:
                shard.send_message(worker_id, ClaimTasks(worker_id, 0, header.run_id, tasks))
            assert not assignments[0].owner
            shard.batcher.set_task_hold(False)
            shard.apply_proposals()
            assert assignments[0].owner == WORKER_IDS[0]

    asyncio.run(hold_commands())


def test_held_commands_count_toward_the_queue_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("caravel.store.leader.worker_gateway.MAX_QUEUED_COMMAND_COUNT", 3)

    async def send_claims():
        with contextlib.ExitStack() as stack:
            shard, worker_id = FuzzedShard(tmp_path, stack), WORKER_IDS[0]
            shard.batcher.set_task_hold(True)
            for _ in range(4):
                shard.send_message(worker_id, ClaimTasks(worker_id, 0, f"{2:028x}", [(0, 1)]))
            shard.connections[worker_id].pause_reading.assert_called_once()

    asyncio.run(send_claims())
