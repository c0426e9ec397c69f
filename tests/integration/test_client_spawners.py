"""A client that starts many executors gets a spawner, which changes none of its results."""

import dataclasses
import enum
import os
import random
import signal
import sys
import tempfile
import typing

import psutil
import pytest

import caravel
from caravel.protocol import limits

TIMEOUT_S = 120
START_COUNT = 8


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(1, 1, shards=1, memory_limit=256 * limits.MIB) as cluster:
        yield cluster


def run_in_new_executors(client, function, count=START_COUNT):
    """An executor exits after a task that has blocked a signal."""

    @caravel.task(retries=0)
    def call_and_retire():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        return function()

    return [client.submit(call_and_retire.bind()).result(TIMEOUT_S) for _ in range(count)]


class LoadRecord:
    """Becomes the ID of the process that unpickles it."""

    def __reduce__(self):
        return os.getpid, ()


def test_spawner_loads_the_function_for_one_client_only(cluster):
    record = LoadRecord()

    def describe_process():
        return os.getpid(), os.getppid(), record

    with cluster.connect("ada") as client:
        first, *_, previous, last = run_in_new_executors(client, describe_process)
    assert first[2] == first[0]
    assert last[2] == last[1] == previous[1] != first[1]
    assert last[0] != previous[0]
    with cluster.connect("ada") as client:
        assert run_in_new_executors(client, os.getppid, 1) == [first[1]]


def test_spawner_loads_instances_of_generated_classes(client):
    class Window(typing.NamedTuple):
        size: int

    @dataclasses.dataclass
    class Settings:
        window: Window

    values = LoadRecord(), Settings(Window(3)), enum.Enum("Band", "RED").RED
    results = run_in_new_executors(client, lambda: (values[0] == os.getppid(), values[1].window[0]))
    assert results[-1] == (True, 3)


def test_executors_of_a_spawner_share_no_state(client, monkeypatch):
    monkeypatch.setenv("TILE_MODE", "fast")
    calls = []

    def change_state():
        calls.append(os.environ["TILE_MODE"])
        os.environ["TILE_MODE"] = "changed"
        sys.call_count = getattr(sys, "call_count", 0) + 1
        return (calls, sys.call_count), random.random()

    states, draws = zip(*run_in_new_executors(client, change_state), strict=True)
    assert states == ((["fast"], 1),) * START_COUNT
    assert len(set(draws)) == START_COUNT


@dataclasses.dataclass
class ProcessBound:
    pid: int = 0

    def __setstate__(self, state):
        self.pid = __import__("os").getpid()


def test_user_code_that_runs_during_a_load_runs_in_each_executor(client):
    value = ProcessBound()
    assert all(run_in_new_executors(client, lambda: value.pid == os.getpid()))


def test_file_that_a_load_opens_is_not_shared(client):
    class OpenFile:
        def __reduce__(self):
            return tempfile.TemporaryFile, ()

    file = OpenFile()
    sizes = run_in_new_executors(client, lambda: os.write(file.fileno(), b"x") and file.seek(0, 2))
    assert sizes == [1] * START_COUNT


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_tasks_run_after_a_signal_to_the_spawner(client, signal_number):
    first_pid, *_, spawner_pid = run_in_new_executors(client, os.getppid)
    assert psutil.Process(spawner_pid).ppid() == first_pid
    os.kill(spawner_pid, signal_number)
    assert spawner_pid not in run_in_new_executors(client, os.getppid)
