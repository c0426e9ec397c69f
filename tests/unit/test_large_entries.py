import asyncio
import contextlib
import cProfile
import pstats

import pytest

from caravel.store.commands import AddRun
from caravel.store.runs.record import RunHeader
from tests.run_driver import build_plan
from tests.unit.test_command_fuzzing import RECEIPTS, FuzzedShard


async def count_calls_of_submission(directory, task_count):
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        shard, header = FuzzedShard(directory, stack), RunHeader(f"{2:028x}", None, "ada", 0)
        operation = AddRun(header, build_plan([[]] * task_count), 0, RECEIPTS, None)
        with cProfile.Profile() as profile:
            shard.execute_operation(operation)
        return pstats.Stats(profile).total_calls / shard.log_index


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K76: one entry adds the whole run")
def test_work_of_one_entry_does_not_grow_with_the_run(tmp_path):
    small_count, large_count = (
        asyncio.run(count_calls_of_submission(tmp_path / str(task_count), task_count))
        for task_count in (4000, 16_000)
    )
    assert large_count < 2 * small_count
