# case: K48
# case: K49
# case: K49_obstore
# case: K49_polling known-issue: K49
# case: K50
# marks: slow
"""K48, K49 and K50: runs that neither complete nor fail. Each case has its own cluster.

With --control, each case omits its trigger.
"""

import multiprocessing
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _live_files import glob_paths
from _nodes import kill_node, list_nodes, read_command_output
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    exit_with_verdict,
    poll_until,
    start_cluster_with_directory,
)

import caravel


def describe_end(label, run, timeout_s=HANG_TIMEOUT_S):
    try:
        print(f"{label}: {run.wait(timeout_s).value}")
        return None
    except caravel.RunTimeoutError:
        print(
            f"{label}: not final after {timeout_s=}, stall_reason={run.get_info().stall_reason!r}"
        )
        return label


def submit_nested_run(cluster_file):
    time.sleep(1)
    with caravel.connect(cluster_file) as client:
        return client.submit(caravel.task(abs).bind(-1)).result()


def check_nested_runs():
    with start_cluster_with_directory(slots=2) as (cluster, directory), cluster.connect() as client:
        read_command_output(cluster, "user", "issue", "ada", f"--output={directory}/ada.toml")
        paths = [f"{directory}/ada.toml"] * (1 if IS_CONTROL else 2)
        return describe_end(
            "K48 nested runs", client.submit(caravel.task(submit_nested_run).map(paths))
        )


def sum_groups(*_):
    import polars

    frame = polars.DataFrame({"key": [1, 2] * 50_000, "value": range(100_000)})
    return frame.group_by("key").sum().height


def sum_groups_in_child(*_):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(sum_groups)


def check_fork():
    with start_cluster_with_directory(slots=1) as (cluster, _), cluster.connect() as client:
        first = caravel.task(int if IS_CONTROL else sum_groups).bind()
        run = client.submit(caravel.task(sum_groups_in_child).bind(first))
        return describe_end("K49 fork after Polars", run)


def read_object_size(*_):
    from obstore.store import LocalStore

    return LocalStore("/").head(os.__file__.lstrip("/"))["size"]


def wait_with_progress_checks():
    future = ThreadPoolExecutor(1).submit(read_object_size)
    while not future.done():
        time.sleep(0.1)
    return future.result()


def call_in_child(function, *_):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join()
    assert child.exitcode == 0


def check_fork_after_obstore(function, timeout_s):
    with start_cluster_with_directory(slots=1) as (cluster, _), cluster.connect() as client:
        first = caravel.task(int if IS_CONTROL else read_object_size).bind()
        run = client.submit(caravel.task(call_in_child).bind(function, first))
        label = describe_end("K49 fork after obstore", run, timeout_s)
        return label or run.result()


def check_lost_blob():
    with start_cluster_with_directory(workers=0) as (cluster, _), cluster.connect() as client:
        run = client.submit(caravel.task(len).bind(os.urandom(1_000_000)))
        time.sleep(3)
        for node in list_nodes(cluster, "store"):  # The third copy follows the submission.
            assert poll_until(lambda node=node: glob_paths(node.directory, "blobs/v1/??/*"))
        for node in [] if IS_CONTROL else list_nodes(cluster, "store"):
            kill_node(cluster, node, signal.SIGTERM)
        for node in [] if IS_CONTROL else list_nodes(cluster, "store"):
            paths = [path for path in node.directory.glob("blobs/**/*") if path.is_file()]
            (path,) = [path for path in paths if 1_000_000 <= path.stat().st_size < 1_010_000]
            path.unlink()
        with ThreadPoolExecutor() as pool:
            names = [node.name for node in list_nodes(cluster, "store") if not node.is_alive]
            list(pool.map(cluster.restart_node, names))
        cluster.add_worker(slots=1)
        return describe_end("K50 no replica has a literal", run)


if __name__ == "__main__":
    checks = {"K48": check_nested_runs, "K49": check_fork, "K50": check_lost_blob}
    checks["K49_obstore"] = lambda: check_fork_after_obstore(read_object_size, HANG_TIMEOUT_S)
    checks["K49_polling"] = lambda: check_fork_after_obstore(wait_with_progress_checks, 30)
    exit_with_verdict(None, checks[sys.argv[1]]())
