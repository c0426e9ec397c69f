"""Measures the CPU time per task of a shard's state machine and hints, without I/O or Raft."""

import asyncio
import tempfile
import time
from pathlib import Path
from unittest.mock import Mock

from benchmarks.shard_throughput import OUTPUT
from benchmarks.workloads.shapes import build_tile_chains
from benchmarks.workloads.workflow import create_noop_workflow
from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol import worker_messages as messages
from caravel.protocol.identifiers import generate_run_id, generate_worker_id
from caravel.protocol.placement import list_task_epochs
from caravel.protocol.plan_validation import validate_plan
from caravel.protocol.versions import PYTHON_VERSION
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand, decode_batch, encode_batch
from caravel.store.history.run_history import RunHistory
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from caravel.transport.framing import FrameEncoder

BATCH_COMMAND_COUNT = 128
WORKER_ID = generate_worker_id("127.0.0.1:0")


def build_commands(message):
    if isinstance(message, messages.Offer):
        tasks = list_task_epochs(message.handles)
        return [messages.ClaimTasks(WORKER_ID, 0, message.summary.run_id, tasks)]
    return [
        messages.CommitTask(
            WORKER_ID, 0, spec.run_id, spec.task_index, spec.epoch, OUTPUT, False, 1
        )
        for spec in getattr(message, "specs", ())
    ]


def measure_runs(plan, run_count, directory):
    """Return the microseconds per task of each phase."""
    leader, follower = (ShardState(RunHistory(directory / name), BlobLedger(3)) for name in "ab")
    for state in leader, follower:
        state.history.replace_file(None)
        state.history.open(min_index=0)
    gateway, sent_messages, encoder = WorkerGateway(leader, Mock(), list), [], FrameEncoder()
    registration = messages.Register(WORKER_ID, "simulated", 8, PYTHON_VERSION)
    gateway.registry.add_session(Mock(send=sent_messages.append), registration)
    times_s = dict.fromkeys(("follower", "leader", "hints", "encoding", "validation"), 0.0)

    def measure_call(name, function, *arguments):
        start_time = time.thread_time()
        result = function(*arguments)
        times_s[name] += time.thread_time() - start_time
        return result

    commands = []
    for _ in range(run_count):
        measure_call("validation", validate_plan, plan)
        header = RunHeader(generate_run_id(0), None, "user", 0)
        commands.append(ClientCommand(0, AddRun(header, plan, 0, [], None)))
    while commands:
        payload = encode_batch(Batch(time.time(), commands[:BATCH_COMMAND_COUNT]))
        del commands[:BATCH_COMMAND_COUNT]
        measure_call("follower", follower.apply_batch, 1, decode_batch(payload), False)
        effects = measure_call("leader", leader.apply_batch, 1, decode_batch(payload), True)
        measure_call("hints", gateway.handle_effects, effects)
        measure_call("encoding", list, map(encoder.add_message, sent_messages))
        encoder.take_frame()
        commands += [command for message in sent_messages for command in build_commands(message)]
        sent_messages.clear()
    task_count = run_count * plan.task_count
    assert leader.table.committed_task_count == follower.table.committed_task_count == task_count
    return {name: 1e6 * time_s / task_count for name, time_s in times_s.items()}


async def main():
    chains = create_noop_workflow(build_tile_chains(660), 0).build_graph()
    flat = {f"task-{index}": (abs, index) for index in range(6000)}
    for name, graph, keys, run_count in (
        ("chains", chains, list(chains)[-1], 16),
        ("flat", flat, list(flat), 1),
    ):
        plan, samples = compile_keyed_graph(graph, keys).plan, []
        for _ in range(9):
            with tempfile.TemporaryDirectory() as directory:
                samples.append(measure_runs(plan, run_count, Path(directory)))
        print(name, *(f"{key}={min(item[key] for item in samples):.2f}" for key in samples[0]))


if __name__ == "__main__":
    asyncio.run(main())
