"""A task's output reports how long the task held its slot without an executor."""

import asyncio

import uvloop

from caravel.protocol.limits import MIB
from caravel.worker.execution.executor_launcher import ExecutorLauncher
from tests.runner_harness import open_harness

SPAWN_DELAY_S = 0.2


def test_slow_spawn_is_reported_as_executor_wait(fork_server, tmp_path, monkeypatch):
    spawn_executor = ExecutorLauncher.spawn_executor

    async def run_task():
        has_slot = asyncio.Event()

        async def spawn_after_delay(*arguments):
            await has_slot.wait()
            await asyncio.sleep(SPAWN_DELAY_S)
            return await spawn_executor(*arguments)

        monkeypatch.setattr(ExecutorLauncher, "spawn_executor", spawn_after_delay)
        async with open_harness(fork_server, tmp_path, 1, 8 * MIB) as harness:
            await harness.start_task(harness.build_spec(lambda: None))
            has_slot.set()
            return await harness.events.get()

    kind, output = uvloop.run(asyncio.wait_for(run_task(), 50))
    assert kind == "success" and output.executor_wait_s > SPAWN_DELAY_S / 2
