"""WRK11, VAL9: a killed template must be replaced without failing a run.

Workers lack the client's directory, so a client's spawner writes a copy of the local package, and
its executors use that copy. When the spawner is killed, the copy is removed while the executors
live on. Every attempt in them then raises `FileNotFoundError`, and the run fails.

With --control, workers see the client's directory. The spawner is still killed.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import psutil
from _local_package import import_package
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster, wait_until

import caravel

SLOT_COUNT = 24


def list_parent_pids(directory):
    return [int(path.name.split("-")[2]) for path in Path(directory).glob("executor-*")]


def find_client_spawner(parent_pids, cluster):
    """It is a child of the template's spawner, and unlike a clone leads a process group."""
    processes = psutil.Process(cluster.launcher.process.pid).children(recursive=True)
    return next(
        process.pid
        for process in processes
        if process.pid in parent_pids
        and process.ppid() in parent_pids
        and os.getpgid(process.pid) == process.pid
    )


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(workers=0, slots=SLOT_COUNT // 4, memory_limit=256 * 2**20) as cluster,
        cluster.connect() as client,
    ):
        package, package_directory = import_package(directory)

        @caravel.task
        def count_bands(index):
            Path(directory, f"executor-{os.getpid()}-{os.getppid()}").touch()
            while not Path(directory, "gate").exists():
                time.sleep(0.05)
            return package.load_table().sizes["band"]

        run = client.submit(caravel.task(sum).bind(count_bands.map(range(SLOT_COUNT))))
        if not IS_CONTROL:
            shutil.rmtree(package_directory)
        for _ in range(4):
            cluster.add_worker()
        wait_until(lambda: len(list_parent_pids(directory)) == SLOT_COUNT)
        spawner_pid = find_client_spawner(set(list_parent_pids(directory)), cluster)
        os.kill(spawner_pid, signal.SIGKILL)
        time.sleep(1)
        Path(directory, "gate").touch()
        outcome = get_run_outcome(run)
    exit_with_verdict(200 * SLOT_COUNT, outcome)


if __name__ == "__main__":
    main()
