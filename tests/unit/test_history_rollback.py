"""After a rollback, a history answers like one that never had the later changes."""

import asyncio
import contextlib
import copy
import random

import pytest

from caravel.protocol.client_messages import ListRuns, RunInfo, RunResult, RunStatus
from caravel.protocol.usage_messages import ListUsage, RunUsage
from caravel.store.history.run_history import RunHistory

RUN_IDS = [f"run-{index}" for index in range(25)]
BLOB_IDS = [bytes([index]) for index in range(40)]


def generate_changes(generator, changes, count):
    """Return `changes` with `count` further ones. Each is a method's name and its arguments."""
    changes = copy.copy(changes)
    for _ in range(count):
        run_id, index = generator.choice(RUN_IDS), len(changes) + 1
        names = {name for name, changed_id, _ in changes if changed_id == run_id}
        if "add_key" not in names and generator.random() < 0.3:
            changes.append(("add_key", run_id, (index, "ada", run_id, run_id, b"%d" % index)))
        elif "add_run" not in names:
            info = RunInfo(run_id, None, "ada", 0, RunStatus.COMPLETED, 1, 1, 1.0, 9.0, None, [])
            result = RunResult(info, [], b"", usage=RunUsage(1, 2.0, 0.0, 100, 1.0, 9.0))
            blob_ids = set(generator.sample(BLOB_IDS, 2))
            changes.append(("add_run", run_id, (index, result, generator.randbytes(9), blob_ids)))
        elif "delete_run" not in names:
            changes.append(("delete_run", run_id, (index, run_id)))
    return changes


async def apply_changes(history, changes):
    for name, _, arguments in changes:
        getattr(history, name)(*arguments)
        if arguments[0] % 7 == 0:
            await history.sync()
    await history.sync()


def read_decisions(history, change_index):
    return (
        [history.get_run_state(change_index, run_id) for run_id in RUN_IDS],
        [history.get_keyed_run(change_index, "ada", run_id) for run_id in RUN_IDS],
        history.find_referenced_blobs(change_index, BLOB_IDS),
    )


@pytest.mark.parametrize("is_forked", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_rolled_back_history_equals_one_without_the_lost_changes(tmp_path, seed, is_forked):
    generator = random.Random(seed)
    common = generate_changes(generator, [], 20)
    lost = generate_changes(generator, common, 40)
    final = generate_changes(generator, common, 40) if is_forked else lost

    async def compare_histories(history, expected):
        await apply_changes(history, lost)
        history.open(min_index=0)
        await apply_changes(history, common)
        await apply_changes(expected, common)
        history.roll_back(len(common))
        for index, change in enumerate(final[len(common) :], start=len(common) + 1):
            await apply_changes(expected, [change])
            getattr(history, change[0])(*change[2])
            assert read_decisions(history, index) == read_decisions(expected, index)
            if generator.random() < 0.3:  # Other changes stay unwritten.
                await history.sync()
                assert read_decisions(history, index) == read_decisions(expected, index)
        await history.sync()
        history.open(min_index=len(final))
        # The result of a run that was deleted among the lost changes is gone.
        erased_ids = {run_id for name, run_id, _ in lost[len(common) :] if name == "delete_run"}
        erased_ids &= {run_id for name, run_id, _ in common if name == "add_run"}
        for run_id in set(RUN_IDS) - erased_ids:
            archives = [await item.read_detail(run_id, "archive") for item in (history, expected)]
            assert archives[0] == archives[1]
        lists = [await item.list_runs(ListRuns(100)) for item in (history, expected)]
        assert {info.id for info in lists[0]} == {info.id for info in lists[1]} - erased_ids
        if not is_forked:
            assert await history.read_usage(ListUsage()) == await expected.read_usage(ListUsage())

    with contextlib.ExitStack() as stack:
        histories = [RunHistory(tmp_path / name) for name in ("rolled-back", "expected")]
        for history in histories:
            stack.enter_context(contextlib.closing(history)).open(min_index=0)
        asyncio.run(compare_histories(*histories))
