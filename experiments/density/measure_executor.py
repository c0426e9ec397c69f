"""Count the CPU time and page faults of an executor's life in the mix: fork, three tasks, exit.

Each task has another function, reads an array and returns one.
Run it in the repository's root, with PYTHONPATH=.:experiments/executor-start.
"""

import asyncio

import msgspec
import numpy as np
import uvloop
from measure import Listener, read_counters

import caravel
from benchmarks.workloads import functions
from caravel.configuration.worker_settings import WorkerSettings
from caravel.executor.fork_server import ForkServer
from caravel.graph.compiler import compile_outputs
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.serialization.values import serialize_value
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.executor_pool import ExecutorPool

SLOT_COUNT = 32  # The executors take turns, so that each task starts with cold caches.
ROUND_COUNT = 12


def compile_step(depth):
    source = caravel.task(functions.simulate_step_9).bind(0.0, 9000, 1)
    step = caravel.task(getattr(functions, f"simulate_step_{depth}"))
    graph = compile_outputs(step.bind(0.0, 9000, 1, source))
    plan, blobs = graph.plan, graph.plan.inline_blobs | graph.stored_blobs
    [template] = [item for item in plan.templates if item.name.endswith(str(depth))]
    template = msgspec.structs.replace(template, client_key=b"client")
    arguments = plan.arguments[memoryview(plan.argument_offsets).cast("I")[1] :]
    data = b"".join(serialize_value(np.zeros(1125, np.uint64)))
    reference = OutputReference(0, bytes(16), len(data), None, 0, None, False)
    spec = TaskSpec("run", 1, 0, 0, template, arguments, [], [reference], False)
    return spec, blobs[template.function_blob_id], blobs[template.environment_blob_id], [data]


async def measure_executors(server):
    steps, listener = list(map(compile_step, range(3))), Listener()
    settings = WorkerSettings("", "", SLOT_COUNT, 2**28, None, server.path)
    pool = ExecutorPool(settings, 0, listener, None)

    async def run_rounds(round_count):
        for _ in range(round_count):
            for step in steps:
                for _ in range(SLOT_COUNT):
                    if step is steps[0]:
                        pool._order_executor(Execution(*step))
                while pool._starting_keys:
                    await asyncio.sleep(0.02)
                for _ in range(SLOT_COUNT):
                    pool.submit_execution(Execution(*step))
                for _ in range(SLOT_COUNT):
                    await listener.replies.get()
            for executor in list(pool._supply.executors):
                pool._supply.remove_executor(executor)
        await asyncio.sleep(0.3)
        return read_counters(server)

    counters = zip(await run_rounds(3), await run_rounds(ROUND_COUNT), strict=True)
    worker_s, executor_s, faults = ((b - a) / ROUND_COUNT / SLOT_COUNT for a, b in counters)
    print(f"worker {1e3 * worker_s:.2f} ms, executor {1e3 * executor_s:.2f} ms, {faults=:.0f}")
    pool.close()


if __name__ == "__main__":
    fork_server = ForkServer()
    uvloop.run(measure_executors(fork_server))
    fork_server.stop()
