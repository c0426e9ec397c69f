"""Lists that are limited in bytes omit and repeat nothing."""

import random

import pytest

from caravel.protocol import pages
from caravel.protocol.client_messages import RunInfo, RunStatus
from caravel.store.runs.rules import CURRENT_RULES
from tests.run_driver import RunDriver


@pytest.mark.parametrize("seed", range(10))
def test_merged_pages_give_every_run_in_order(monkeypatch, seed):
    monkeypatch.setattr(pages, "MAX_PAGE_SIZE", 1000)
    generator, shards = random.Random(seed), [[], [], []]
    for index in reversed(range(100)):
        name = "x" * generator.choice([0, 10, 2000])
        info = RunInfo(f"{index:02}", name, "ada", 0, RunStatus.FAILED, 1, 0, 1.0, 2.0, None, [])
        generator.choice(shards).append(info)
    run_ids, is_cut_short = ["~"], True
    while is_cut_short:
        replies = [pages.take_page(x for x in shard if x.id < run_ids[-1]) for shard in shards]
        runs, is_cut_short = pages.merge_run_pages(replies)
        run_ids += [run.id for run in runs]
    assert run_ids[1:] == [f"{index:02}" for index in reversed(range(100))]


def test_log_limit_counts_bytes():
    driver = RunDriver([[]])
    for _ in range(2000):
        driver.get_active_run().append_log(0, "\U0001f30a" * 4000)
    log_size = sum(len(log.text.encode()) for log in driver.record.logs)
    assert 0 <= log_size - CURRENT_RULES.max_run_log_size < 17_000
