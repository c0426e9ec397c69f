"""Measures the task runner alone. From the repository root:

PYTHONPATH=. python experiments/executor-model/measure.py {noop SLOTS | chain MB | spawn WORKERS}
"""

import asyncio
import contextlib
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from caravel.executor.fork_server import start_fork_server
from caravel.executor.heap import configure_allocator
from caravel.protocol.limits import GIB
from tests.runner_harness import open_harness

NOOP_COUNT = 50_000
HOP_COUNT = 200


def list_executors(server):
    root = psutil.Process(server.pid)
    children = root.children(recursive=True)
    return [child for child in children if os.getpgid(child.pid) == child.pid]


def read_counters(executors):
    """Return the total CPU seconds and minor page faults of `executors`."""
    rows = [Path(f"/proc/{executor.pid}/stat").read_text().split() for executor in executors]
    cpu_s = sum(sum(executor.cpu_times()[:2]) for executor in executors)
    return np.array([cpu_s, sum(int(row[9]) for row in rows)])


async def run_repeatedly(harness, spec, slots):
    remaining_count = NOOP_COUNT
    finished = asyncio.Event()

    def start_next_task(spec, output):
        nonlocal remaining_count
        remaining_count -= 1
        if remaining_count >= slots:
            harness.runner.fetch_inputs(spec, None)
            harness.runner.execute_task(spec)
        elif not remaining_count:
            finished.set()

    harness.handle_task_success = start_next_task
    for _ in range(slots):
        harness.runner.execute_task(spec)
    await finished.wait()
    del harness.handle_task_success


async def measure_noop(server, directory, slots):
    async with open_harness(server, directory, slots, GIB) as harness:
        for name, create_value in [("integer", int), ("16 KB array", lambda: np.ones(2000))]:
            source = await harness.produce_output(harness.build_spec(create_value))
            spec = harness.build_spec(lambda value: value, [source])
            await harness.produce_output(spec)
            executors = list_executors(server)
            before, start = read_counters(executors), time.process_time()
            await run_repeatedly(harness, spec, slots)
            worker_us = (time.process_time() - start) / NOOP_COUNT * 1e6
            executor_us = (read_counters(executors) - before)[0] / NOOP_COUNT * 1e6
            print(f"{name}: {worker_us=:.1f} {executor_us=:.1f}")


async def measure_chain(server, directory, megabytes):
    item_count = megabytes * 250_000
    configure_allocator(GIB)
    array, durations = np.zeros(item_count, "f4"), []
    for _ in range(HOP_COUNT):
        start = time.perf_counter()
        array = array + 1
        durations.append(time.perf_counter() - start)
    plain_ms = statistics.median(durations) * 1e3
    async with open_harness(server, directory, 2, 2 * GIB) as harness:
        output = await harness.produce_output(
            harness.build_spec(lambda: np.zeros(item_count, "f4"))
        )
        executors = list_executors(server)
        for phase, hop_count in [("first 20 hops", 20), ("next 80", 80), ("last 100", 100)]:
            before, durations = read_counters(executors), []
            for _ in range(hop_count):
                spec = harness.build_spec(lambda array: array + 1, [output])
                start = time.perf_counter()
                output = await harness.produce_output(spec)
                harness.runner.mark_consumed(harness.run_id, [spec.inputs[0].task_index])
                durations.append(time.perf_counter() - start)
            faults_per_hop = (read_counters(executors) - before)[1] / hop_count
            hop_ms = statistics.median(durations) * 1e3
            print(f"{phase}: {plain_ms=:.2f} {hop_ms=:.2f} {faults_per_hop=:.0f}")
        expected = harness.build_spec(lambda: np.full(item_count, HOP_COUNT, "f4"))
        assert (await harness.produce_output(expected)).digest == output.digest


async def measure_spawn(server, directory, worker_count):
    async with contextlib.AsyncExitStack() as stack:
        start = time.perf_counter()
        contexts = [open_harness(server, directory, 8, GIB) for _ in range(worker_count)]
        harnesses = await asyncio.gather(*map(stack.enter_async_context, contexts))
        elapsed_s = time.perf_counter() - start
        for harness in harnesses:
            await harness.produce_output(harness.build_spec(lambda: np.ones(2000)))
            for _ in range(8):
                await harness.start_task(harness.build_spec(lambda: np.ones(2000)))
            for _ in range(8):
                await harness.events.get()
        sample = list_executors(server)[::worker_count]
        pss_kib = statistics.mean(process.memory_full_info().pss for process in sample) / 1024
        status = Path(f"/proc/{sample[0].pid}/status").read_text().split()
        page_table_kib = int(status[status.index("VmPTE:") + 1])
        print(f"executors={8 * worker_count} {elapsed_s=:.1f} {pss_kib=:.0f} {page_table_kib=}")


if __name__ == "__main__":
    measurements = {"noop": measure_noop, "chain": measure_chain, "spawn": measure_spawn}
    fork_server = start_fork_server()
    try:
        with tempfile.TemporaryDirectory() as name:
            uvloop.run(measurements[sys.argv[1]](fork_server, Path(name), int(sys.argv[2])))
    finally:
        fork_server.stop()
