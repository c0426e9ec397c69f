"""The leader's CPU time in each phase of a run of 6,000 tasks on 1,000 workers, without sockets."""

import collections
import contextlib
import gc
import json
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from benchmarks.workloads.shapes import build_tile_chains
from benchmarks.workloads.workflow import create_noop_workflow
from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol import worker_messages as messages
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.placement import Backlog, list_task_epochs
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.tasks import TaskOutput
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand, decode_batch, encode_batch
from caravel.store.history.run_history import RunHistory
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from caravel.transport.framing import FrameEncoder

OUTPUT = TaskOutput(bytes(16), 8, bytes(8), 0.0, 0.001)
times_ms = collections.defaultdict(lambda: collections.defaultdict(float))
queue, inbox = [], []


class FakeConnection:
    def __init__(self, worker_id):
        self.worker_id, self.encoder = worker_id, FrameEncoder()

    def send(self, message):
        self.encoder.add_message(message)
        inbox.append((self, message))

    defer_message = send

    def flush(self):
        pass


@contextlib.contextmanager
def measure_phase(name):
    start_s = time.thread_time()
    yield
    times_ms[name][repeat_index] += 1000 * (time.thread_time() - start_s)


def apply_round(name, max_count=1024):
    batch = Batch(time.time(), queue[:max_count])
    del queue[:max_count]
    with measure_phase(f"{name}: apply"):
        payload = encode_batch(batch)
        effects = leader.apply_batch(1, batch, is_leader=True)
    with measure_phase(f"{name}: effects"):
        gateway.handle_effects(effects)
    with measure_phase(f"{name}: follower"):
        follower.apply_batch(1, decode_batch(payload), is_leader=False)


def answer_messages():
    for connection, message in inbox.copy():
        connection.encoder.take_frame()
        if type(message) is messages.CommandResult:
            for spec in message.specs:
                fields = spec.run_id, spec.task_index, spec.epoch, OUTPUT, False, 9999
                queue.append(messages.CommitTask(connection.worker_id, 1, *fields))
    inbox.clear()


def create_state(path):
    history = RunHistory(path)
    history.open(0)
    return ShardState(history, BlobLedger(3))


gc.set_threshold(50_000)
graph = create_noop_workflow(build_tile_chains(6000), seed=1).build_graph()
plan = compile_keyed_graph(graph, [next(reversed(graph))]).plan
with tempfile.TemporaryDirectory() as directory:
    leader, follower = (create_state(Path(directory, name)) for name in "ab")
    batcher = SimpleNamespace(add_command=queue.append, queued_commands=queue)
    gateway = WorkerGateway(leader, batcher, list)
    for index in range(1000):
        gateway.accept_connection(connection := FakeConnection(f"10.0.0.1:{index}/abcdef"))
        connection.on_message(messages.Register(connection.worker_id, "worker", 8, "3.11"))
    for repeat_index in range(15):  # noqa: B007
        inbox.clear()
        with measure_phase("validation"):
            validate_plan(plan)
        header = RunHeader(generate_run_id(0), None, "user", 0)
        queue.append(ClientCommand(0, AddRun(header, plan, 0, [], None)))
        apply_round("submission")
        [(connection, offer)] = inbox
        tasks, worker_ids = list_task_epochs(offer.handles), list(gateway.registry.sessions)
        delegations = [
            messages.Delegation(worker_ids[start // 4], tasks[start : start + 4], Backlog(0, 0, 0))
            for start in range(0, len(tasks), 4)
        ]
        with measure_phase(f"{len(delegations)} claims: relay"):
            connection.on_message(messages.Delegate(header.run_id, delegations))
        while queue:
            apply_round(f"{len(delegations)} claims")
        while header.run_id in leader.table.runs:
            answer_messages()
            assert queue
            is_last = leader.table.runs[header.run_id].remaining_task_count == 1
            apply_round("end" if is_last else "commits", 64)
print(json.dumps({name: round(min(values.values()), 2) for name, values in times_ms.items()}))
