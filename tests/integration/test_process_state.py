"""A task's changes to its process end with the task."""

import logging
import os
import signal
import sys
import threading

import pytest

import caravel

MEMORY_LIMIT = 10**8


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One executor, below a TMPDIR that is longer than the path of a Unix socket may be."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("TMPDIR", str(tmp_path_factory.mktemp("t" * 120)))
        directory = tmp_path_factory.mktemp("cluster with spaces")
        local_cluster = caravel.LocalCluster(
            1, slots=1, directory=directory, memory_limit=MEMORY_LIMIT
        )
    with local_cluster:
        yield local_cluster


def submit_function(client, function):
    return client.submit(caravel.task(function, retries=0).bind())


def read_process_state():
    print("output")
    print("error", file=sys.stderr)
    return {
        "directory": os.getcwd(),
        "umask": os.umask(0),
        "handler": repr(signal.getsignal(signal.SIGCHLD)),
        "alarm_s": signal.alarm(0),
        "timers": [signal.getitimer(timer) for timer in range(3)],
        "input": (sys.stdin.read(), os.read(0, 1), os.get_blocking(0)),
        "output": (sys.stdout.write_through, sys.stderr.errors, os.get_blocking(1)),
        "blocked_signals": signal.pthread_sigmask(signal.SIG_BLOCK, ()),
    }


@pytest.mark.parametrize(
    "change_state",
    [
        lambda: os.chdir("/"),
        lambda: os.umask(0o777),
        lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
        lambda: signal.alarm(1000),
        lambda: signal.setitimer(signal.ITIMER_REAL, 1000, 1000),
        lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]),
        lambda: signal.setitimer(signal.ITIMER_VIRTUAL, 1000, 1000),
        lambda: signal.setitimer(signal.ITIMER_PROF, 1000, 1000),
        lambda: os.dup2(os.open("/dev/zero", os.O_RDONLY), 0),
        lambda: os.set_blocking(0, False),
        lambda: os.set_blocking(1, False),
        lambda: sys.stdin.close(),
        lambda: sys.stdout.reconfigure(write_through=not sys.stdout.write_through),
        lambda: os.close(1),
        lambda: os.dup2(os.open(os.devnull, os.O_WRONLY), 2),
    ],
)
def test_process_state_does_not_reach_the_next_task(client, change_state):
    expected = submit_function(client, read_process_state).result(120)
    submit_function(client, change_state).result(120)
    run = submit_function(client, read_process_state)
    assert run.result(120) == expected
    assert run.get_logs()[0].text == "output\nerror\n"


def test_forked_child_exits_with_its_own_exit_code(client):
    def fork_child():
        if (pid := os.fork()) == 0:
            sys.exit(7)
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    assert submit_function(client, fork_child).result(120) == 7


def test_forked_child_has_no_thread_or_logging_lock_of_its_parent(client):
    def fork_beside_thread():
        handler, barrier = logging.Handler(), threading.Barrier(2)

        def hold_lock():
            with handler.lock:
                barrier.wait()
                barrier.wait()

        thread = threading.Thread(target=hold_lock)
        thread.start()
        barrier.wait()
        if (pid := os.fork()) == 0:
            os._exit(threading.active_count() if handler.lock.acquire(blocking=False) else 0)
        barrier.wait()
        thread.join()
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    assert submit_function(client, fork_beside_thread).result(120) == 1


def test_unread_inputs_of_a_failed_task_do_not_reach_the_next_task(client):
    class Unloadable:
        def __reduce__(self):
            return int, ("text",)

    inputs = [caravel.task(Unloadable).bind(), caravel.task(bytes).bind(5000)]
    with pytest.raises(caravel.RunFailedError, match="cannot load the arguments"):
        client.submit(caravel.task(len).bind(inputs)).result(120)
    assert client.submit(caravel.task(len, retries=0).bind(inputs[1])).result(120) == 5000


def test_mutation_of_a_bound_object_does_not_reach_the_next_run(client):
    assert [submit_function(client, [1, 2, 3].pop).result(120) for _ in range(3)] == [3, 3, 3]
