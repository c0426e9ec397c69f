# requires: root unshare mkfs.ext4 fsfreeze
# marks: slow
"""A stall of the spill disk discards an intact spill file as corrupt, which fails the run (WRK20).

No worker crashes, and the file is readable throughout. Its check fails at once because another
run's write is overdue. The recomputed output has other bytes. 0.4.0 completes both runs.
--control: the disk stalls for 10 s.
"""

import contextlib
import os
import subprocess
import sys
import time

from _namespaces import enter_namespaces
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    describe_call,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

SAMPLE_SIZE = 70 * MIB  # Above the memory limit.
STALL_DURATION_S = 10 if IS_CONTROL else 50


@caravel.task(cpus=2)  # Only the worker with the stalled disk fits these.
def draw_samples():
    return os.urandom(SAMPLE_SIZE)


@caravel.task(cpus=2)
def count_samples(samples, previous_count=0):
    return previous_count + len(samples)


@caravel.task
def wait_for_release(count, directory):
    (directory / "was_read").touch()
    wait_until((directory / "released").exists, 300)
    return count


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def main():
    enter_namespaces()
    with (
        start_cluster_with_client(workers=1, slots=1, shards=1) as (cluster, client, path),
        contextlib.ExitStack() as stack,
    ):
        (disk := path / "workers").mkdir()
        run_command("truncate", "-s", 1024 * MIB, path / "image")
        run_command("mkfs.ext4", "-q", path / "image")
        run_command("mount", "-o", "loop", path / "image", disk)
        stack.callback(run_command, "umount", "--lazy", disk)
        command = [sys.executable, "-m", "caravel", "worker", f"--cluster={cluster.cluster_file}"]
        options = ["--name=scratch", "--slots=5", "--memory-limit=64MiB", f"--directory={path}"]
        process = subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL)
        stack.callback(process.wait)
        stack.callback(process.kill)
        wait_until(
            lambda: (
                describe_call(lambda: client.submit(count_samples.bind(b"")).result(HANG_TIMEOUT_S))
                == "result=0"
            )
        )
        samples = draw_samples.bind()
        count = wait_for_release.bind(count_samples.bind(samples), path)
        run = client.submit(count_samples.bind(samples, count))
        wait_until((path / "was_read").exists)
        run_command("fsfreeze", "--freeze", disk)
        try:
            other_run = client.submit(count_samples.bind(draw_samples.bind()))
            time.sleep(STALL_DURATION_S - 3)
            (path / "released").touch()
            time.sleep(3)
        finally:
            run_command("fsfreeze", "--unfreeze", disk)
        outcome = describe_call(lambda: run.result(timeout=HANG_TIMEOUT_S))
        print(f"other run: {describe_call(lambda: other_run.result(timeout=HANG_TIMEOUT_S))}")
    return report_outcome(f"result={2 * SAMPLE_SIZE}", outcome)


if __name__ == "__main__":
    sys.exit(main())
