# marks: slow
"""WRK2, WRK12: a run waits 10 s for the worker that has its package, at each disconnection.

One of two workers lacks a package, and declines the run's function. The other is paused twice, each
time until 1 s after the leader has suspected it. `--control` omits the first pause.
"""

import contextlib
import importlib
import os
import signal
import subprocess
import sys
import time

import psutil
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_run,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

TASK_COUNT = 40
PAUSE_INTERVAL_S = 11


@caravel.task
def read_version(stop_path):
    import crop_index

    deadline = time.monotonic() + 2
    while time.monotonic() < deadline and not os.path.exists(stop_path):
        time.sleep(0.05)
    return crop_index.VERSION


def install_package(directory):
    (metadata_directory := directory / "caldera_indices-1.0.dist-info").mkdir(parents=True)
    (metadata_directory / "RECORD").write_text("crop_index.py,,\n")
    (directory / "crop_index.py").write_text("VERSION = 1")


def list_worker_nodes(cluster):
    command = [sys.executable, "-m", "caravel", "nodes", "--cluster", cluster.cluster_file]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def count_suspicions(cluster):
    paths = cluster.directory.glob("logs/store-*")
    return sum(path.read_text().count("suspecting worker_id") for path in paths)


def pause_worker(cluster, worker):
    suspicion_count = count_suspicions(cluster)
    processes = psutil.Process(worker.pid).children(recursive=True)
    send_signal(processes, signal.SIGSTOP)
    try:
        wait_until(lambda: count_suspicions(cluster) > suspicion_count)
        time.sleep(1)
    finally:
        send_signal(processes, signal.SIGCONT)


def send_signal(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def main():
    with (
        start_cluster_with_client(workers=1, slots=1, shards=1) as (cluster, client, directory),
        contextlib.ExitStack() as stack,
    ):
        install_package(package_directory := directory / "site-packages")
        sys.path.append(str(package_directory))
        importlib.import_module("crop_index")
        command = [sys.executable, "-m", "caravel", "worker", "--slots=1", "--name=equipped"]
        command += ["--cluster", cluster.cluster_file]
        variables = os.environ | {"PYTHONPATH": str(package_directory)}
        worker = stack.enter_context(subprocess.Popen(command, env=variables, cwd=directory))
        stack.callback(worker.terminate)
        wait_until(lambda: "equipped" in list_worker_nodes(cluster))
        run = client.submit(read_version.map([directory / "stop"] * TASK_COUNT))
        wait_until(lambda: run.get_info().committed_count)
        if not IS_CONTROL:
            pause_worker(cluster, worker)
        time.sleep(PAUSE_INTERVAL_S)
        assert run.get_status() == "running", describe_run(run, 1)
        pause_worker(cluster, worker)
        (directory / "stop").touch()
        run.wait(HANG_TIMEOUT_S)
        print(describe_run(run, HANG_TIMEOUT_S))
        status = run.get_status().value
    return report_outcome("completed", status)


if __name__ == "__main__":
    sys.exit(main())
