"""Shared code of the reproducers in this directory."""

import contextlib
import os
import pickle
import sys
import tempfile

import caravel

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S = 120


@contextlib.contextmanager
def start_cluster(worker_count=1, slot_count=1):
    """Yield a client of a new cluster. The working directory is temporary."""
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(
            workers=worker_count,
            slots=slot_count,
            shards=1,
            directory=f"{directory}/cluster",
            memory_limit=1 << 30,
        ) as cluster,
        cluster.connect() as client,
    ):
        os.mkdir(f"{directory}/work")
        with contextlib.chdir(f"{directory}/work"):
            yield client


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
    return describe_outcome(lambda: client.submit(node).result(timeout=TIMEOUT_S))


def exit_with_comparison(expected, got):
    print(f"expected {expected!r}, got {got!r}")
    sys.exit(0 if expected == got else 1)
