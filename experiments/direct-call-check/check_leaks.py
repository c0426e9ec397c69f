"""Ada's task leaves a marker wherever ordinary code can; Bob's task and API calls look for it."""

import contextlib
import io
import logging
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import fsspec
import matplotlib.pyplot as plt
import numpy as np

import caravel

MARKER_PARTS = ("ADA", "_MARKER")


@caravel.task
def leave_marker(marker):
    print(marker)
    os.environ["LEFT"] = marker
    fsspec.filesystem("memory").pipe(f"/{marker}", b"")
    plt.figure(marker)
    logging.getLogger(marker).addHandler(logging.StreamHandler(io.StringIO()))
    threading.Thread(target=time.sleep, args=(30,), name=marker, daemon=True).start()
    Path(tempfile.gettempdir(), f"{marker}.tif").touch()
    Path.home().joinpath(f"{marker}.cache").touch()
    with contextlib.suppress(caravel.SerializationError):
        Path(f"{marker}.txt").touch()
    return np.frombuffer(marker.encode() * 2_000_000, "u1").copy()


@caravel.task
def find_marker(array):
    marker = "".join(MARKER_PARTS)
    base = array
    while getattr(base, "base", None) is not None:
        base = base.base
    views = {
        "variables": subprocess.check_output(["/usr/bin/env"]),
        "fsspec": fsspec.filesystem("memory").ls("/"),
        "figures": plt.get_figlabels(),
        "loggers": list(logging.root.manager.loggerDict),
        "threads": threading.enumerate(),
        "temporary directory": os.listdir(tempfile.gettempdir()),
        "home directory": os.listdir(Path.home()),
        "working directory": os.listdir(),
        f"{type(base).__name__} of an input": bytes(memoryview(base).cast("B")[: 10**8]),
    }
    views |= {f"empty({size})": np.empty(size, "u1").tobytes() for size in (10**5, 2 * 10**7)}
    return {name: count for name, view in views.items() if (count := repr(view).count(marker))}


def main(directory):
    marker = "".join(MARKER_PARTS)
    cluster_file = sys.argv[1]
    clients = {}
    for user in ("ada", "bob"):
        Path(directory, user).mkdir()
        path = f"{directory}/{user}.toml"
        command = ["user", "issue", user, "--output", path, "--cluster", cluster_file]
        subprocess.check_output([sys.executable, "-m", "caravel", *command])
        clients[user] = caravel.connect(path)
    os.chdir(f"{directory}/ada")
    sizes = [caravel.task(len).bind(leave_marker.bind(marker)) for _ in range(8)]
    completed_run = clients["ada"].submit([sizes, caravel.task(str).bind(marker)])
    completed_run.result(60)
    failed_run = clients["ada"].submit(caravel.task(int).bind(marker), idempotency_key=directory)
    failed_run.wait(60)
    os.chdir(f"{directory}/bob")
    bob = clients["bob"]
    empty = caravel.task(lambda: np.empty(19_000_001, "u1"))
    print("tasks:", bob.submit([find_marker.bind(empty.bind()) for _ in range(4)]).result(60))
    calls = {
        "get_info": lambda run: run.get_info(),
        "result": lambda run: run.result(5),
        "get_partial_result": lambda run: run.get_partial_result(5),
        "iter_completed": lambda run: list(run.iter_completed(5)),
        "get_output": lambda run: bob.submit(caravel.task(str).bind(run.get_output())).result(9),
        "list_failures": lambda run: run.list_failures(),
        "replay_task": lambda run: run.replay_task(0, 5),
        "list_tasks": lambda run: run.list_tasks(),
        "get_logs": lambda run: run.get_logs(),
        "iter_logs": lambda run: list(run.iter_logs()),
        "retry": lambda run: run.retry(),
        "reuse": lambda run: bob.submit(empty.bind(), reuse=run.id),
        "cancel": lambda run: run.cancel(),
        "delete": lambda run: run.delete(),
    }
    print("list_runs:", marker in repr(bob.list_runs()))
    for run in (completed_run, failed_run):
        for name, call in calls.items():
            with contextlib.suppress(caravel.PermissionDeniedError):
                print(
                    "permitted:", name, call(bob.get_run(run.id)) if name != "reuse" else call(run)
                )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(temporary_directory)
