# requires: root
# marks: slow
"""OPS12, docs/reliability.md "Recovery": after a disk is full, a second shard does not help.

Shard 0 has a full disk, and shard 1 is healthy. A client chooses the shard with fewer outstanding
tasks, which is the full one, and keeps that choice after the refusal. So while shard 1 has any
unfinished run, every submission fails. `--control` leaves the disk empty. Needs root.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

RUN_COUNT = 20


def move_replicas(cluster_directory, disk_directory):
    for path in cluster_directory.glob("store-0-*"):
        shutil.copytree(path, disk_directory / path.name)
        subprocess.run(["mount", "--bind", disk_directory / path.name, path], check=True)


def submit_runs(directory):
    options = {"directory": directory / "cluster", "workers": 1, "slots": 2, "shards": 2}
    caravel.LocalCluster(**options).close()
    (disk_directory := directory / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk_directory], check=True)
    move_replicas(directory / "cluster", disk_directory)
    with caravel.LocalCluster(**options) as cluster, cluster.connect() as client:
        if not IS_CONTROL:
            size = shutil.disk_usage(disk_directory).free - 15 * MIB
            (disk_directory / "filler").write_bytes(bytes(size))
        node = caravel.task(time.sleep).bind(3600)
        outcomes = []
        for _ in range(RUN_COUNT):
            outcomes.append(describe_call(lambda: client.submit(node, timeout=HANG_TIMEOUT_S)))
            if not outcomes[-1].startswith("result="):
                break
            time.sleep(0.3)
    errors = [outcome for outcome in outcomes if not outcome.startswith("result=")]
    print(*errors[:1])
    return report_outcome("0 refusals", f"{len(errors)} refusals")


def main():
    if "--in-namespace" in sys.argv:
        return submit_runs(Path(sys.argv[-1]))
    with tempfile.TemporaryDirectory() as path:
        command = ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace", path]
        return subprocess.run(command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
