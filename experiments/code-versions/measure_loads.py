"""Print executors' CPU per task and private memory while tasks cycle through code versions.

PYTHONPATH=. python experiments/code-versions/measure_loads.py VERSION_COUNT
"""

import importlib
import itertools
import statistics
import sys
import tempfile
from pathlib import Path

import psutil
import uvloop

import caravel
from benchmarks.workloads import functions
from caravel.executor.fork_server import start_fork_server
from caravel.graph.compiler import compile_outputs
from caravel.protocol.limits import MIB
from caravel.protocol.tasks import TaskSpec
from tests.runner_harness import open_harness

SLOT_COUNT = 100


def compile_version(directory, index):
    (directory / f"version_{index}.py").write_text(Path(functions.__file__).read_text())
    importlib.invalidate_caches()
    function = importlib.import_module(f"version_{index}").simulate_task
    return compile_outputs(caravel.task(function).bind(0.0, 14_000, 1)).plan


async def measure_loads(fork_server, directory, version_count):
    plans = itertools.cycle([compile_version(directory, index) for index in range(version_count)])
    async with open_harness(fork_server, directory, SLOT_COUNT, SLOT_COUNT * 8 * MIB) as harness:
        pids = [executor.pid for executor in harness.runner._pool._executors]

        def read_cpu_ns():
            return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids)

        for round_count in (1, 20, 200):
            start_cpu_ns = read_cpu_ns()
            for plan in itertools.islice(plans, round_count):
                harness.blob_client.blobs.update(plan.inline_blobs)
                fields = 0, 0.0, plan.templates[0], plan.arguments, [], [], False
                for index in range(SLOT_COUNT):
                    await harness.start_task(TaskSpec(harness.run_id, index, *fields))
                for _ in range(SLOT_COUNT):
                    assert (await harness.events.get())[0] == "success"
            cpu_us = (read_cpu_ns() - start_cpu_ns) // (1000 * SLOT_COUNT * round_count)
            sizes = [psutil.Process(pid).memory_full_info().uss // 1024 for pid in pids]
            print(f"{round_count=} {cpu_us=} private_kib={statistics.mean(sizes):.0f}")


if __name__ == "__main__":
    server = start_fork_server()
    with tempfile.TemporaryDirectory() as path:
        sys.path.append(path)
        uvloop.run(measure_loads(server, Path(path), int(sys.argv[1])))
    server.stop()
