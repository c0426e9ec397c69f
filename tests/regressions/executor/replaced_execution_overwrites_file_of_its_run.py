# marks: slow
"""K8 and K84: an execution resumes while its run is active, and replaces its successor's file.

Its directory, and that of a cancelled execution, must not remain. With --control, the worker is
killed instead of paused.
"""

import os
import signal
import time

from _cases import TIMEOUT_S
from _nodes import list_nodes
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster_with_directory

import caravel


def wait_for_file(path):
    while not path.exists():
        time.sleep(0.02)


@caravel.task(retries=0)
def write_draft(directory):
    (directory / "map.txt").touch()
    if not any(directory.glob("*.pid")):
        with caravel.write_atomically(directory / "legend.txt"):
            (directory / f"{os.getpid()}.pid").touch()
            wait_for_file(directory / "resumed")
            with caravel.write_atomically(directory / "map.txt") as temporary_path:
                temporary_path.write_text("stale draft")
            (directory / "has_written").touch()
    for name in "legend.txt", "map.txt":
        with caravel.write_atomically(directory / name) as temporary_path:
            temporary_path.write_text("draft")


@caravel.task(retries=0)
def write_final(directory, _draft):
    with caravel.write_atomically(directory / "map.txt") as temporary_path:
        temporary_path.write_text("final")
    (directory / "is_final").touch()
    wait_for_file(directory / "may_finish")


@caravel.task
def write_forever(directory):
    with caravel.write_atomically(directory / "cancelled.txt"):
        (directory / "is_writing").touch()
        time.sleep(2 * TIMEOUT_S)


with start_cluster_with_directory(slots=1) as (cluster, directory), cluster.connect() as client:
    run = client.submit(write_final.bind(directory, write_draft.bind(directory)))
    executor_pid = int(poll_until(lambda: list(directory.glob("*.pid")))[0].stem)
    pids = [list_nodes(cluster, "worker")[0].pid, executor_pid]
    for pid in pids[: 2 - IS_CONTROL]:
        os.kill(pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    try:
        cluster.add_worker(slots=1)
        assert poll_until((directory / "is_final").exists)
        got = {"directories after the retry": len(list(directory.glob(".caravel-*")))}
        (directory / "resumed").touch()
    finally:
        for pid in [] if IS_CONTROL else pids[::-1]:
            os.kill(pid, signal.SIGCONT)
    assert poll_until(
        lambda: (directory / "has_written").exists() or not os.path.exists(f"/proc/{executor_pid}")
    )
    (directory / "may_finish").touch()
    run.result(TIMEOUT_S)
    got["text"] = (directory / "map.txt").read_text()
    run = client.submit(write_forever.bind(directory))
    assert poll_until((directory / "is_writing").exists)
    run.cancel()
    got["is clean"] = poll_until(lambda: not any(directory.glob(".caravel-*")))
exit_with_verdict({"directories after the retry": 0, "text": "final", "is clean": True}, got)
