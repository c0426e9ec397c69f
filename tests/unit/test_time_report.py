import random

import pytest
from msgspec.structs import replace

from caravel.client.critical_path import find_critical_path
from caravel.client.time_report import build_time_report, select_wait_times
from caravel.protocol.client_messages import RunStatus, WorkerInfo
from tests.unit.test_critical_path import RUN_INFO, build_task


def build_report(tasks, user_slot_counts=None, slot_count=4, workers=()):
    tasks = [replace(task, digest="00") for task in tasks]
    finished_at = max(task.committed_at for task in tasks)
    info = replace(
        RUN_INFO, status=RunStatus.COMPLETED, finished_at=finished_at, pool_slot_count=slot_count
    )
    path = find_critical_path(info, tasks)
    return build_time_report(info, tasks, path, user_slot_counts or {}, {"slow": "east-7"}, workers)


def build_fan_out(durations_by_worker):
    """Each worker executes its tasks in turn."""
    tasks = []
    for worker, durations_s in durations_by_worker.items():
        end = 0
        for duration_s in durations_s:
            start, end = end, end + duration_s
            tasks.append(build_task(len(tasks), [], start, end, end, worker=worker))
    return tasks


def test_report_names_the_functions_and_the_users_behind_a_wait():
    tasks = [
        build_task(0, [], 60, 70, 70, name="load"),
        build_task(1, [0], 70, 90, 100, name="classify", is_stored=True),
    ]
    assert str(build_report(tasks, {"ada": 1, "bob": 3})).splitlines() == [
        "The run took 100.00 s. The least possible is 30.00 s: its longest chain of tasks.",
        "60.00 s (60%) waiting for a slot or an executor; meanwhile, of 4 slots, "
        "other runs of bob held 3.0, other runs of ada held 1.0.",
        "30.00 s (30%) executing: classify 20.00 s, load 10.00 s.",
        "10.00 s (10%) saving results and checkpoints.",
    ]


def test_wait_behind_a_task_that_loads_a_model_is_named():
    first_task = replace(build_task(0, [], 80, 81, 81), fetch_s=50, load_s=30)
    report = build_report([first_task, build_task(1, [], 81, 82, 82)])
    assert "100% of it while other tasks of the run fetched or loaded" in report.findings[1]


@pytest.mark.parametrize("slot_count", [0, 2])
def test_wide_run_waits_for_itself_and_is_bound_by_its_work(slot_count):
    report = build_report(build_fan_out({"a": [1] * 10, "b": [1] * 10}), slot_count=slot_count)
    assert (report.duration_s, report.min_duration_s, report.chain_s) == (10, 10, 1)
    assert (report.own_slot_count, report.slot_count, report.slow_workers) == (2, 2, [])


def test_concurrency_limit_is_a_bound():
    tasks = build_fan_out({"a": [1] * 10, "b": [1] * 10})
    report = build_report([replace(task, max_concurrency=2) for task in tasks], slot_count=64)
    assert report.findings[0].endswith("is 10.00 s: 20.00 s of task at max_concurrency=2.")
    assert "(90%) waiting because of max_concurrency" in report.findings[1]


def test_wait_times_cover_the_waits_in_proportion():
    tasks = [build_task(0, [], 4, 100, 100), build_task(1, [0], 112, 113, 113)]
    expected = [start + 0.5 for start in (*range(4), *range(100, 112))]
    assert select_wait_times(find_critical_path(RUN_INFO, tasks)) == expected


def test_slow_worker_is_named():
    report = build_report(build_fan_out({"a": [1] * 12, "b": [1] * 12, "slow": [4] * 4}))
    assert [(item.name, item.ratio, item.excess_s) for item in report.slow_workers] == [
        ("east-7", 4, 3)
    ]
    assert "east-7 took 4.0 times as long" in str(report)


def test_slow_worker_is_named_when_the_path_avoids_it():
    tasks = build_fan_out({"a": [1] * 100, "slow": [4] * 24})
    assert [x.excess_s for x in build_report(tasks, slot_count=2).slow_workers] == [36]


def test_wait_before_a_failed_attempt_is_not_recovery():
    report = build_report([build_task(0, [], 99, 100, 100, attempts=2, first_attempt_at=97)])
    assert (report.phase_durations_s["queue"], report.phase_durations_s["recovery"]) == (97, 2)


def test_uneven_tasks_rarely_report_a_slow_worker():
    generator = random.Random(0)
    reports = [
        build_report(
            build_fan_out(
                {str(x): [generator.lognormvariate(0, 1) for _ in "12345"] for x in range(8)}
            )
        )
        for _ in range(300)
    ]
    assert sum(bool(report.slow_workers) for report in reports) <= 6


def test_retry_counts_none_of_the_original_executions():
    tasks = [build_task(0, [], -90, -10, -9, is_reused=True), build_task(1, [0], 1, 3, 3)]
    report = build_report(tasks)
    assert (report.duration_s, report.slot_s, report.chain_s) == (3, 2, 2)


def test_wait_among_tiny_tasks_does_not_deny_them():
    tasks = [build_task(index, [], index + 1, index + 1.001, index + 1.001) for index in range(99)]
    assert "meanwhile, tasks held fewer than 0.1 of 4 slots" in str(build_report(tasks))


def test_tasks_with_a_resource_are_bound_by_it_and_wait_for_it():
    tasks = build_fan_out({"a": [1] * 10, "b": [1] * 10})
    tasks = [replace(task, pool="gpu", resources=(("gpu", 1),)) for task in tasks]
    worker = WorkerInfo("a", "a", 8, 0, 0, 0, False, pool="gpu", resources=(("gpu", 2),))
    report = build_report(tasks, {"bob": 3}, slot_count=64, workers=[worker])
    assert report.findings[:2] == [
        "The run took 10.00 s. The least possible is 10.00 s: "
        "20.00 s of work on 2 gpu of pool='gpu'.",
        "9.00 s (90%) waiting for gpu or an executor in pool='gpu'; "
        "meanwhile, of 2 gpu, other runs of bob held 3.0, "
        "this run held 2.0.",
    ]


@pytest.mark.parametrize(
    ("fields", "expected_end"),
    [
        ({}, "about 1.00 s. If it stalled, speculative=True would repeat it on another machine."),
        ({"speculative": False}, "took 60.00 s, and the function's others about 1.00 s."),
        ({"speculative": True, "second_attempt_count": 1}, "A second attempt was no faster."),
        (
            {"started_at": 59, "attempts": 2, "last_error": "TimeoutError: the task exceeded"},
            "speculative=True would repeat it on another machine.",
        ),
        ({"started_at": 59, "stalled_s": 60}, "stalled for 60.00 s; its second attempt won."),
    ],
)
def test_stalled_attempt_that_decides_the_end_is_named(fields, expected_end):
    *tasks, last_task = build_fan_out({"a": [1] * 5, "b": [60]})
    assert build_report([*tasks, replace(last_task, **fields)]).findings[-1].endswith(expected_end)


def test_function_with_many_long_tasks_is_not_called_stalled():
    assert "speculative" not in str(build_report(build_fan_out({"a": [1] * 5 + [40], "b": [60]})))
