"""The table of where the time goes, from runs whose times are known."""

import math
from unittest.mock import Mock

import msgspec
import pytest

from benchmarks.harness import delays
from benchmarks.harness.load import RunOutcome, collect_outcomes
from benchmarks.harness.machines import Machine
from benchmarks.harness.measurement import Measurement, References
from benchmarks.harness.table_figures import compute_table_figures
from benchmarks.harness.task_table import TaskTable, match_tasks
from benchmarks.time_table import format_table

# A source, three tiles on a worker each, and their join. The last tile fetches for 2 s.
TASKS = TaskTable(
    submitted_at=100.0,
    worker_addresses=["a:1", "b:1", "c:1"],
    worker_indices=[0, 0, 1, 2, 2],
    inputs=[[], [0], [0], [0], [1, 2, 3]],
    sizes=[8] * 5,
    nominal_ms=[1000] * 5,
    fetch_ms=[0, 0, 0, 2000, 500],
    ready_ms=[0, 1000, 1000, 1000, 4000],
    started_ms=[0, 1000, 1500, 3000, 4500],
    finished_ms=[1000, 2000, 2500, 4000, 6000],
    committed_ms=[1000, 2000, 2500, 4000, 6000],
    repeated_indices=[],
    restored_indices=[],
    path=[
        (0, "execute", 1.0),
        (3, "fetch", 2.0),
        (3, "execute", 1.0),
        (4, "fetch", 0.5),
        (4, "execute", 1.5),
    ],
)
OUTCOME = RunOutcome(0.0, "user", "shape", 6.25, None, 1, None, 5, 5.0, 3.0, tasks=TASKS)


def test_stage_times_are_quantiles_of_the_workers_ends():
    times_s = delays.compute_stage_times_s([TASKS])
    assert times_s["last_wide"] == [2.5, 4.0, 4.0]
    assert times_s["first_merge"] == [6.0, 6.0, 6.0]


@pytest.mark.parametrize(
    ("changes", "expected_cause"),
    [
        ({}, "fetch"),
        ({"fetch_ms": [0] * 5}, "slot or executor"),
        ({"fetch_ms": [0] * 5, "repeated_indices": [3]}, "fault"),
        ({"fetch_ms": [0] * 5, "started_ms": [0, 1000, 1500, 1000, 4500]}, "slow function"),
        ({"committed_ms": [1000, 2000, 2500, 9000, 9500]}, "commit or save"),
    ],
)
def test_last_chain_is_explained_by_its_largest_excess(changes, expected_cause):
    tasks = msgspec.structs.replace(TASKS, **changes)
    assert delays.find_cause_of_last_chain(tasks) == expected_cause


def test_slot_time_is_split_by_what_idle_slots_wait_for():
    fractions = delays.split_slot_time([TASKS], 3, 1, interval=(100.0, 106.0))
    assert {name: 18 * fraction for name, fraction in fractions.items()} == pytest.approx(
        {
            "functions": 5.5,
            "idle_while_fetching": 2.5,
            "idle_while_tasks_wait": 0.5,
            "idle_without_tasks": 9.5,
        }
    )


def test_path_parts_add_up_to_the_latency():
    parts_s = delays.average_path_parts_s([OUTCOME])
    assert {name: value for name, value in parts_s.items() if value} == {
        "execute": 3.0,
        "slow_function": 0.5,
        "fetch": 2.5,
        "fetch_at_reductions": 0.5,
        "client": 0.25,
    }


def test_wait_is_split_between_slot_and_executor():
    path, waits_ms = [(2, "queue", 0.5)], [0, 0, 125, 0, 0]
    tasks = msgspec.structs.replace(TASKS, path=path, executor_wait_ms=waits_ms)
    assert delays.list_path_parts(tasks) == [(2, "queue", 0.375), (2, "executor", 0.125)]


def test_tasks_are_matched_across_orders():
    assert match_tasks([[], [0], [], [1, 2]], [[], [], [1], [2, 0]]) == [1, 2, 0, 3]


def test_wrong_result_has_infinite_latency():
    outcomes = [RunOutcome(time_s, "user", "shape", 1.0, None, checksum=7) for time_s in (2.0, 1.0)]
    clients = Mock(receive_from_all=lambda: [outcomes])
    checked = collect_outcomes(clients, expected_checksums=[(1.0, 7), (2.0, 8)])
    assert [(item.error, item.latency_s) for item in checked] == [
        (None, 1.0),
        ("wrong result", math.inf),
    ]


def test_saved_measurement_gives_the_table_with_its_unfinished_run(tmp_path):
    unfinished = RunOutcome(1.0, "user", "shape", task_count=5, work_s=5.0, critical_path_s=3.0)
    series = {"time": [100, 110], "sent_bytes": [0, 50e6], "received_bytes": [0, 10e6]}
    Measurement(
        options={"workers": 3, "slots": 1, "duration": 6, "scale": 1, "max_run_size": 5},
        start_time=100.0,
        outcomes=[OUTCOME, unfinished],
        references=References([3.0, 4.5], [3.3, 3.3]),
        machines=[Machine("worker", "c", series, link_mb_per_s=10)],
        counters={},
        fault_times=[],
        link_mb_per_s=10,
    ).save(tmp_path / "record")
    figures = compute_table_figures(Measurement.load(tmp_path / "record"))
    rows = format_table({"run": figures}).splitlines()
    assert "| **Slowdown, p50 / p99** | **2.08 / inf** |" in rows
    assert "| Failed, wrong or unfinished runs | unfinished 1 |" in rows
    assert "| The limit's slowdown | 1.10 / 1.10 |" in rows
    assert "| **Workers:** CPU, link out / in, disk, steal | -, 50% / 10%, -, - |" in rows
    assert "| The worst machine: steal, link in MB/s | c: -, 10 |" in rows
