# case: atomic fork subprocess
# case: direct append known-issue: K8
# marks: slow
"""K8: an execution on a paused worker resumes after its run has completed, and changes its file.

With --control, the worker is killed instead of paused.
"""

import multiprocessing
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
from _cases import TIMEOUT_S
from _nodes import list_nodes
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster_with_directory

import caravel

ATOMIC_MODES = "atomic", "fork", "subprocess"
CHILD_SOURCE = """
import os, pathlib, sys, time, caravel
pathlib.Path(f"{sys.argv[1]}.{os.getpid()}.pid").touch()
while not pathlib.Path(sys.argv[1]).with_name("gate").exists():
    time.sleep(0.02)
with caravel.write_atomically(sys.argv[1]) as temporary_path:
    temporary_path.write_text(sys.argv[2])
"""


@caravel.task
def run_writer(directory, mode, text):
    if mode == "subprocess":
        subprocess.run(
            [sys.executable, "-c", CHILD_SOURCE, Path(directory, mode), text], check=True
        )
    elif mode == "fork":
        context = multiprocessing.get_context("fork")
        (process := context.Process(target=write_map, args=(directory, mode, text))).start()
        process.join()
    else:
        write_map(directory, mode, text)


def write_map(directory, mode, text):
    Path(directory, f"{mode}.{os.getpid()}.pid").touch()
    while not Path(directory, "gate").exists():  # The computation.
        time.sleep(0.02)
    path = Path(directory, mode)
    if mode in ATOMIC_MODES:
        with caravel.write_atomically(path) as temporary_path:
            Path(temporary_path).write_text(text)
        return
    with open(path, "a" if mode == "append" else "w") as file:
        if mode == "direct":
            time.sleep(3)  # The encoding of a large file.
        file.write(text)
    Path(directory, f"{os.getpid()}.done").touch()


def has_ended(directory, pid):
    return Path(directory, f"{pid}.done").exists() or not psutil.pid_exists(pid)


MODES = [name for name in sys.argv[1:] if name[0] != "-"] or ["direct", "atomic", "append"]
with start_cluster_with_directory(slots=3) as (cluster, directory), cluster.connect() as client:
    run = client.submit([run_writer.bind(str(directory), mode, "monday") for mode in MODES])
    assert poll_until(lambda: len(list(directory.glob("*.pid"))) == len(MODES))
    pids = [int(path.suffixes[0][1:]) for path in directory.glob("*.pid")]
    worker_pid = list_nodes(cluster, "worker")[0].pid
    for pid in [*pids, worker_pid]:
        os.kill(pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    try:
        (directory / "gate").touch()
        cluster.add_worker(slots=3)
        run.result(TIMEOUT_S)
        modes = [mode for mode in MODES if mode in ATOMIC_MODES]
        client.submit([run_writer.bind(str(directory), x, "tuesday") for x in modes]).result(
            TIMEOUT_S
        )
        expected = {mode: (directory / mode).read_text() for mode in MODES}
    finally:
        for pid in [] if IS_CONTROL else pids:
            os.kill(pid, signal.SIGCONT)
        if not IS_CONTROL:
            # The worker kills the writers once it learns of the run's end. An atomic one waits for it.
            timeout_s = 1 if {*MODES} <= {*ATOMIC_MODES} else TIMEOUT_S
            poll_until(lambda: all(has_ended(directory, pid) for pid in pids), timeout_s)
            os.kill(worker_pid, signal.SIGCONT)
    poll_until(lambda: all(has_ended(directory, pid) for pid in pids), TIMEOUT_S)
    got = {mode: (directory / mode).read_text() for mode in MODES}
exit_with_verdict(expected, got)
