"""Verdicts, waits, clusters and outcomes, for all regression scripts."""

import contextlib
import os
import pickle
import sys
import tempfile
import time
import types
from pathlib import Path

import caravel

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
MAX_POLL_INTERVAL_S = 0.5
_START_TIME = time.monotonic()


def report_outcome(expected, got, is_correct=...):
    """Print the verdict, and return the exit code. `is_correct` defaults to `expected == got`."""
    print(f"expected {expected!r}, got {got!r}", flush=True)
    if is_correct is ...:
        is_correct = expected == got
    return 0 if is_correct else 1


def exit_with_verdict(expected, got, is_correct=...):
    sys.exit(report_outcome(expected, got, is_correct))


def use_deletion_guard():
    """Submit runs as 0.5.0 did, which guards a finalizer instead of refusing it."""
    from caravel.serialization.finalization.copy_policy import copy_policy

    copy_policy.is_refusing = False


def poll_until(predicate, timeout_s=60, interval_s=0.05):
    """Return the first true value of `predicate`, or its last value after `timeout_s`.

    The last call starts after the timeout, so a stall of this process cannot hide the event.
    """
    deadline = time.monotonic() + timeout_s
    while True:
        start_time = time.monotonic()
        if (value := predicate()) or start_time >= deadline:
            return value
        # A predicate that starts a command would otherwise occupy a core.
        time.sleep(max(interval_s, min(time.monotonic() - start_time, MAX_POLL_INTERVAL_S)))


def wait_until(predicate, timeout_s=60, description=None):
    """Return the first true value of `predicate`, or raise `TimeoutError`."""
    if not (value := poll_until(predicate, timeout_s)):
        raise TimeoutError(f"{description or predicate}: not reached within {timeout_s=}")
    return value


def start_cluster(workers: int = 1, slots: int = 1, memory_limit: int = 512 << 20):
    """Start store replicas and workers as separate processes, in a temporary directory."""
    return caravel.LocalCluster(workers=workers, slots=slots, memory_limit=memory_limit)


def _open_value_cluster(directory, worker_count, slot_count):
    """Return a new cluster in `directory`, or the shared one of that size with only `connect`."""
    if cluster_file := os.environ.get(f"SHARED_CLUSTER_{worker_count}_{slot_count}"):
        cluster = types.SimpleNamespace(connect=lambda: caravel.connect(cluster_file))
        return contextlib.nullcontext(cluster)
    return caravel.LocalCluster(
        worker_count, slot_count, shards=1, directory=f"{directory}/cluster", memory_limit=1 << 30
    )


@contextlib.contextmanager
def start_value_cluster(worker_count=1, slot_count=2):
    with (
        tempfile.TemporaryDirectory() as directory,
        _open_value_cluster(directory, worker_count, slot_count) as cluster,
    ):
        yield cluster


@contextlib.contextmanager
def start_value_client(worker_count=1, slot_count=1):
    """Yield a client, in a temporary working directory. An unshared cluster is in `../cluster`."""
    with (
        tempfile.TemporaryDirectory() as directory,
        _open_value_cluster(directory, worker_count, slot_count) as cluster,
        cluster.connect() as client,
    ):
        os.mkdir(f"{directory}/work")
        with contextlib.chdir(f"{directory}/work"):
            yield client


@contextlib.contextmanager
def start_user_session(worker_count=2, slot_count=1):
    """Yield (cluster, client, work_directory). The client has an ordinary user's credential."""
    os.environ.setdefault("PROJ_NETWORK", "OFF")
    initial_directory = os.getcwd()
    with tempfile.TemporaryDirectory() as directory:
        work_directory = Path(directory, "work")
        work_directory.mkdir()
        os.chdir(work_directory)
        try:
            with (
                caravel.LocalCluster(
                    workers=worker_count,
                    slots=slot_count,
                    memory_limit=2**30,
                    directory=Path(directory, ".caravel"),
                ) as cluster,
                cluster.connect(user="ada") as client,
            ):
                yield cluster, client, work_directory
        finally:
            os.chdir(initial_directory)


@contextlib.contextmanager
def start_cluster_with_directory(workers=1, slots=2, **options):
    """Yield a cluster of separate processes, and a temporary directory for other files."""
    options = {"shards": 1, "memory_limit": 512 << 20} | options
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(
            workers, slots, directory=f"{directory}/cluster", **options
        ) as cluster,
    ):
        (data_directory := Path(directory, "data")).mkdir()
        yield cluster, data_directory


@contextlib.contextmanager
def start_cluster_with_client(workers=2, slots=2, memory_limit=256 * MIB, **options):
    """Yield a cluster, a client, and a directory that tasks can write to."""
    with tempfile.TemporaryDirectory() as path:
        (output_directory := Path(path, "output")).mkdir()
        options |= {"workers": workers, "slots": slots, "memory_limit": memory_limit}
        with (
            caravel.LocalCluster(directory=Path(path, "cluster"), **options) as cluster,
            cluster.connect() as client,
        ):
            yield cluster, client, output_directory


def describe_outcome(function, *args, **kwargs):
    """Return the result of `function`, or the type and the first line of its exception."""
    try:
        return function(*args, **kwargs)
    except Exception as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0][:260]}"


def call_directly(function, *args, **kwargs):
    """Return the outcome of the direct call, made in a forked process."""
    read_descriptor, write_descriptor = os.pipe()
    if (pid := os.fork()) == 0:
        try:
            with open(write_descriptor, "wb") as pipe:
                pickle.dump(describe_outcome(function, *args, **kwargs), pipe)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as pipe:
        outcome = pickle.load(pipe)
    os.waitpid(pid, 0)
    return outcome


def run_task(client, function, *args, **kwargs):
    """Return the outcome of one run with one task."""
    node = caravel.task(function).bind(*args, **kwargs)
    return describe_outcome(lambda: client.submit(node).result(timeout=120))


def describe_call(function):
    try:
        return f"result={function()!r:.100}"
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0]:.300}"


def get_call_outcome(function):
    """Return the result of `function`, or the type and the message of its error."""
    try:
        return function()
    except Exception as error:
        cause = error.__cause__ if isinstance(error, caravel.RunFailedError) else None
        error = cause or error
        return f"{type(error).__name__}: {' '.join(str(error).split())[:230]}"


def describe_run(run, timeout_s):
    try:
        return f"result={run.result(timeout_s)!r:.100}"
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0]:.300}"


def read_result(run):
    """Return the result of `run`, or the type and first line of its error."""
    try:
        return run.result(timeout=120)
    except caravel.CaravelError as error:
        return f"{type(error).__name__}: {str(error).splitlines()[0][:220]}"


def get_run_outcome(run, timeout_s: float = 60.0) -> object:
    """Return the result of `run`, or a description of its failure or timeout."""
    try:
        return run.result(timeout=timeout_s)
    except caravel.RunFailedError:
        failure = run.get_info().failure
        return f"failed in {failure.task_name} with {failure.failure.type_name}"
    except caravel.RunTimeoutError:
        return f"still {run.get_status().value} after {timeout_s=}"


def get_run_progress(run, timeout_s: float = 60.0) -> object:
    """Return the result of `run`, or a description of its failure or timeout."""
    try:
        return run.result(timeout=timeout_s)
    except caravel.RunFailedError:
        failure = run.get_info().failure
        return f"failed with {failure.failure.type_name}: {failure.failure.message[:120]}"
    except caravel.RunTimeoutError:
        info = run.get_info()
        return (
            f"still {info.status.value} after {timeout_s=}, "
            f"with {info.committed_count} of {info.task_count} tasks committed"
        )


def count_lines(path):
    return len(path.read_text().splitlines()) if path.exists() else 0


def append_line(path, text):
    with open(path, "a") as file:
        file.write(f"{text}\n")


def block_first_execution(marker_path):
    """Create `marker_path`, and keep the task that created it running until its worker is killed."""
    if not marker_path.exists():
        marker_path.touch()
        time.sleep(300)


def log_message(message):
    print(f"[{time.monotonic() - _START_TIME:6.1f}] {message}", flush=True)
