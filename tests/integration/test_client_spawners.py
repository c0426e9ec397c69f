"""A client that starts many executors gets a spawner, which changes none of its results."""

import dataclasses
import enum
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import typing
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import psutil
import pytest

import caravel
from caravel.protocol import limits
from tests.support import wait_until

TIMEOUT_S = 120
MEMORY_LIMIT = 256 * limits.MIB
START_COUNT = 17  # A client of one worker gets its spawner after 12 starts.


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(1, 1, shards=1, memory_limit=MEMORY_LIMIT) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def run_client(cluster):
    """Call a function with a new client, in a process that has none of other tests' imports.

    A client that has imported a package that no template can have, such as Polars, gets no spawner.
    """
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        yield lambda function, *args: pool.submit(
            call_with_client, cluster.cluster_file, function, *args
        ).result()


def call_with_client(cluster_file, function, *args):
    with caravel.connect(cluster_file) as client:
        return function(client, *args)


def run_in_new_executors(client, function, count=START_COUNT, keeps_last=False):
    """An executor exits after a task that has blocked a signal."""

    @caravel.task(retries=0)
    def call_and_retire(index):
        if not (keeps_last and index == count - 1):
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        return function()

    return [client.submit(call_and_retire.bind(index)).result(TIMEOUT_S) for index in range(count)]


class LoadRecord:
    """Becomes the ID of the process that unpickles it."""

    def __reduce__(self):
        return os.getpid, ()


def describe_executors(client):
    record = LoadRecord()

    def describe_process():
        return os.getpid(), os.getppid(), record

    return run_in_new_executors(client, describe_process)


def test_spawner_loads_the_function_for_one_client_only(run_client):
    first, *_, previous, last = run_client(describe_executors)
    assert first[2] == first[0]
    assert last[2] == last[1] == previous[1] != first[1]
    assert last[0] != previous[0]
    assert run_client(run_in_new_executors, os.getppid, 1) == [first[1]]


def test_idle_spawners_count_against_the_limit_for_idle_executors(run_client):
    max_idle_size = MEMORY_LIMIT * limits.IDLE_EXECUTOR_MEMORY_FRACTION
    max_count = int(max_idle_size // (limits.MIN_EXECUTOR_SIZE + limits.CLIENT_SPAWNER_SIZE // 2))
    spawner_pids = {run_client(leave_idle_executor) for _ in range(max_count + 2)}
    assert len(spawner_pids) == max_count + 2
    wait_until(
        lambda: sum(map(psutil.pid_exists, spawner_pids)) <= max_count,
        limits.EXECUTOR_IDLE_TIMEOUT_S / 3,
    )


def leave_idle_executor(client):
    """Return its spawner's ID. It may share that with the previous executor, which is exiting."""
    return run_in_new_executors(client, os.getppid, keeps_last=True)[-1]


def check_generated_classes_load_in_the_spawner(client):
    class Window(typing.NamedTuple):
        size: int

    @dataclasses.dataclass
    class Settings:
        window: Window

    values = LoadRecord(), Settings(Window(3)), enum.Enum("Band", "RED").RED
    results = run_in_new_executors(client, lambda: (values[0] == os.getppid(), values[1].window[0]))
    assert results[-1] == (True, 3)


@mock.patch.dict(os.environ, TILE_MODE="fast")
def check_executors_share_no_state(client):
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


def check_user_code_of_a_load_runs_in_each_executor(client):
    value = ProcessBound()
    assert all(run_in_new_executors(client, lambda: value.pid == os.getpid()))


def check_file_of_a_load_is_not_shared(client):
    class OpenFile:
        def __reduce__(self):
            return tempfile.TemporaryFile, ()

    file = OpenFile()
    sizes = run_in_new_executors(client, lambda: os.write(file.fileno(), b"x") and file.seek(0, 2))
    assert sizes == [1] * START_COUNT


@pytest.mark.parametrize(
    "check",
    [
        check_generated_classes_load_in_the_spawner,
        check_executors_share_no_state,
        check_user_code_of_a_load_runs_in_each_executor,
        check_file_of_a_load_is_not_shared,
    ],
)
def test_client_with_a_spawner(run_client, check):
    run_client(check)


def check_tasks_run_after_a_signal(client, signal_number):
    first_pid, *_, spawner_pid = run_in_new_executors(client, os.getppid)
    assert psutil.Process(spawner_pid).ppid() == first_pid
    os.kill(spawner_pid, signal_number)
    assert spawner_pid not in run_in_new_executors(client, os.getppid)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_tasks_run_after_a_signal_to_the_spawner(run_client, signal_number):
    run_client(check_tasks_run_after_a_signal, signal_number)
