"""Which of the tasks that wait for inputs or for a slot get an executor in advance."""

import types
from collections import Counter

import pytest

from caravel.worker.execution.upcoming_tasks import UpcomingTasks


@pytest.mark.parametrize(
    ("upcoming_keys", "busy_keys", "idle_keys", "expected_keys"),
    [
        ("aab", "", "", "aab"),
        ("aab", "", "ac", "ab"),
        ("aaaaaa", "", "", "aaaa"),
        ("abc", "dddd", "", "a"),
        ("abc", "ddd", "", "ab"),
        ("aa", "aaaa", "", ""),
    ],
)
def test_executors_to_start(upcoming_keys, busy_keys, idle_keys, expected_keys):
    tasks = UpcomingTasks(slot_count=4)
    for key in upcoming_keys:
        tasks.add_task(types.SimpleNamespace(key=key), key)
    specs = tasks.iterate_unserved_tasks(Counter(busy_keys + idle_keys), Counter(busy_keys))
    assert "".join(spec.key for spec in specs) == expected_keys
