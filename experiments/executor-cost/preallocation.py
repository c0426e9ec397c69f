"""The cost of a task with a 200 kB output, with and without an estimate of that size."""

import tempfile
import time
from pathlib import Path

import uvloop

from caravel.executor.fork_server import ForkServer
from caravel.protocol.placement import TaskEstimate
from tests.runner_harness import open_harness


async def measure(server, directory):
    async with open_harness(server, directory, 1, 2**28) as harness:
        spec = harness.build_spec(lambda: bytes(200_000))
        await harness.produce_output(spec)
        for estimated_size in (0, 200_000) * 3:
            spec.estimate = TaskEstimate(output_size=estimated_size)
            start_time, start_cpu_s = time.monotonic(), time.process_time()
            for _ in range(1000):
                output = await harness.produce_output(spec)
                harness.runner.discard_output(spec.run_id, spec.task_index, output.digest)
            time_us = 1e3 * (time.monotonic() - start_time)
            cpu_us = 1e3 * (time.process_time() - start_cpu_s)
            print(f"{estimated_size=} {time_us=:.0f} {cpu_us=:.0f}")


fork_server = ForkServer()
with tempfile.TemporaryDirectory() as path:
    uvloop.run(measure(fork_server, Path(path)))
fork_server.stop()
