import msgspec

from caravel.client.critical_path import find_critical_path
from caravel.client.trace import assign_slots
from caravel.protocol.client_messages import RunInfo, RunningTask, RunStatus, TaskInfo

RUN_INFO = RunInfo("0" * 28, None, "user", 0, RunStatus.RUNNING, 0, 0, 0.0, None, None, [])


def build_task(index, inputs, started_at, finished_at, committed_at, **overrides):
    fields = dict.fromkeys(field.name for field in msgspec.structs.fields(TaskInfo))
    fields.update(index=index, name="task", inputs=inputs, worker="worker", attempts=1)
    fields.update(started_at=started_at, finished_at=finished_at, committed_at=committed_at)
    fields.update(commit_index=committed_at, loss_count=0, restore_count=0, cpus=1, resources=())
    return TaskInfo(**fields | {"suspended_s": 0} | overrides)


def test_path_follows_the_last_input_and_accounts_for_all_time():
    tasks = [
        build_task(0, [], 1, 2, 3),
        build_task(1, [], 3, 10, 11),
        build_task(2, [0, 1], 15, 20, 21, fetch_s=2, load_s=1),
        build_task(3, [2], 30, 31, 32, loss_count=1, is_stored=True),
        build_task(4, [3], None, None, None),
    ]
    path = find_critical_path(RUN_INFO, tasks)
    assert path.task_indices == [1, 2, 3]
    expected = {"queue": 4, "fetch": 2, "execute": 13, "commit": 2, "save": 1, "recovery": 9}
    assert path.phase_durations_s == expected | {"load": 1, "suspended": 0, "uncommitted": 0}
    assert path.duration_s == 32


def test_skewed_worker_clocks_do_not_change_the_total():
    path = find_critical_path(
        RUN_INFO, [build_task(0, [], 90, 91, 2), build_task(1, [0], -9, -8, 5)]
    )
    assert sum(path.phase_durations_s.values()) == 5
    assert min(path.phase_durations_s.values()) == 0


def test_run_without_commits_has_an_empty_path():
    assert find_critical_path(RUN_INFO, [build_task(0, [], None, None, None)]).segments == []


def test_overlapping_executions_get_separate_slots():
    tasks = [build_task(0, [], 0, 5, 9), build_task(1, [], 1, 2, 9), build_task(2, [], 3, 4, 9)]
    assert [execution.slot_index for execution in assign_slots(tasks)] == [0, 1, 1]


def test_path_ends_at_the_longest_running_task():
    tasks = [
        build_task(0, [2], None, None, None, attempts=0),
        build_task(1, [], 8, 9, 10, digest="00"),
        build_task(2, [], 1, 2, 3, digest="00"),
    ]
    # Task 1 has committed, and task 3 was added, between the reads of the two lists.
    running_tasks = [RunningTask(index, "task", "worker", "name", 4, 96) for index in (1, 3, 0)]
    path = find_critical_path(RUN_INFO, tasks, running_tasks)
    assert path.task_indices == [2, 0]
    assert (path.phase_durations_s["execute"], path.phase_durations_s["queue"]) == (97, 2)


def test_wait_before_a_worker_loss_is_not_recovery():
    task = build_task(0, [], 101, 103, 103, loss_count=1, first_attempt_at=100)
    durations_s = find_critical_path(RUN_INFO, [task]).phase_durations_s
    assert (durations_s["queue"], durations_s["recovery"]) == (98, 3)
