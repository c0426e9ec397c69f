"""Count the CPU time and page faults of executors, without a store or a scheduler.

Usage, from the repository's root: PYTHONPATH=. python measure.py MODE [MODULE...]
Each task gets a new executor in the modes `new` (of a new client) and `same` (of one client). The
modes `batch` and `single` keep it. `$HOOK` is a command to start, in which PIDS is substituted.
"""

import asyncio
import importlib
import os
import resource
import sys

import msgspec
import psutil
import uvloop

import caravel
from benchmarks.workloads import functions
from caravel.configuration.worker_settings import WorkerSettings
from caravel.executor.fork_server import ForkServer
from caravel.graph.compiler import compile_outputs
from caravel.protocol.tasks import TaskSpec
from caravel.worker.execution.executions import Execution
from caravel.worker.execution.executor_pool import ExecutorPool


class Listener:
    def __init__(self):
        self.replies = asyncio.Queue()

    def handle_execution_success(self, execution, reply, log_text):
        self.replies.put_nowait(reply)

    def handle_execution_failure(self, execution, failure):
        sys.exit(failure)

    def handle_execution_revoked(self, execution):
        self.replies.put_nowait(None)

    def handle_batch_end(self, execution):
        pass


def read_counters(server):
    """Return the worker's CPU time, and the CPU time and page faults of all other processes."""
    cpu_s = fault_count = 0
    for process in psutil.Process(server.pid).children(recursive=True):
        with open(f"/proc/{process.pid}/stat") as file:
            fields = file.read().rpartition(")")[2].split()
        fault_count += int(fields[7]) + int(fields[8])
        cpu_s += sum(map(int, fields[11:15])) / 100
    return sum(resource.getrusage(resource.RUSAGE_SELF)[:2]), cpu_s, fault_count


async def measure(server, mode):
    if starts_executors := mode in ("new", "same"):
        node = caravel.task(functions.simulate_step_0).bind(0.0, 9000, 1)
    else:
        node = caravel.task(functions.compute_payload).bind(8, 1)
    graph = compile_outputs(node)
    plan, listener = graph.plan, Listener()
    blobs = plan.inline_blobs | graph.stored_blobs
    settings = WorkerSettings("", "", 1, 2**24, None, server.path)
    has_preloading = hasattr(ExecutorPool, "expect_task")
    pool = ExecutorPool(settings, 0, listener, *[None] * has_preloading)

    def build_execution():
        key = os.urandom(8) if mode == "new" else b"client"
        template = msgspec.structs.replace(plan.templates[0], client_key=key)
        spec = TaskSpec("run", 0, 0, 0, template, plan.arguments, [], [], False)
        code = blobs[template.function_blob_id], blobs[template.environment_blob_id]
        return Execution(spec, *code, [])

    async def run_tasks(count):
        while count > 0:
            batch_count = mode == "batch" and pool.submit_batch(
                build_execution() for _ in range(16)
            )
            if not batch_count:
                pool.submit_execution(build_execution())
            for _ in range(batch_count or 1):
                await listener.replies.get()
                count -= 1
            for executor in list(pool._supply.executors) if starts_executors else ():
                if executor.key:
                    pool._supply.remove_executor(executor)
        await asyncio.sleep(0.2)

    await run_tasks(int(os.environ.get("WARM_UP_COUNT", 20)))
    if hook := os.environ.get("HOOK"):
        pids = [str(item.pid) for item in psutil.Process(server.pid).children(recursive=True)]
        await asyncio.create_subprocess_shell(hook.replace("PIDS", " ".join(pids)))
        await asyncio.sleep(0.7)
    count = 300 if starts_executors else 20_000
    before = read_counters(server)
    await run_tasks(count)
    worker_s, executor_s, faults = (
        (end - start) / count for start, end in zip(before, read_counters(server), strict=True)
    )
    print(f"worker {1e6 * worker_s:.0f} us, executor {1e6 * executor_s:.0f} us, {faults=:.0f}")
    pool.close()


if __name__ == "__main__":
    modules = list(map(importlib.import_module, sys.argv[2:]))
    globals().update({module.__name__: module for module in modules})
    fork_server = ForkServer()
    uvloop.run(measure(fork_server, sys.argv[1]))
    fork_server.stop()
