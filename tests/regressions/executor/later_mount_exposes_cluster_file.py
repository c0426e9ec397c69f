# case: N164 known-issue: N164
# requires: root
# marks: slow
"""N164: a running task of an ordinary user reads `cluster.toml` through a later bind mount.

The script runs in a private mount namespace, in which only its temporary directory is a shared
mount. With --control, the bind mount precedes the start of the cluster.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from _cases import TIMEOUT_S
from _support import IS_CONTROL, exit_with_verdict, poll_until

import caravel


@caravel.task(retries=0)
def can_read_secret(directory):
    (directory / "started").touch()
    while not (directory / "mounted").exists():
        time.sleep(0.05)
    try:
        return "secret" in (directory / "home/cluster/cluster.toml").read_text()
    except OSError:
        return False


def check_isolation(directory):
    subprocess.run(["mount", "--bind", directory, directory], check=True)
    subprocess.run(["mount", "--make-shared", directory], check=True)
    data_directory, mount_point = directory / "data", directory / "home"
    data_directory.mkdir()
    mount_point.mkdir()
    mount_command = ["mount", "--bind", data_directory, mount_point]
    if IS_CONTROL:
        subprocess.run(mount_command, check=True)
    options = {"directory": data_directory / "cluster", "memory_limit": 512 << 20}
    with caravel.LocalCluster(1, 1, **options) as cluster, cluster.connect(user="ada") as client:
        run = client.submit(can_read_secret.bind(directory))
        assert poll_until((directory / "started").exists)
        if not IS_CONTROL:
            subprocess.run(mount_command, check=True)
        (directory / "mounted").touch()
        is_readable = run.result(TIMEOUT_S)
    exit_with_verdict({"is_readable": False}, {"is_readable": is_readable})


if __name__ == "__main__":
    if "--in-namespace" in sys.argv:
        check_isolation(Path(os.environ["TMPDIR"]))
    with tempfile.TemporaryDirectory() as name:
        command = ["unshare", "--mount", "--propagation=private", sys.executable, *sys.argv]
        process = subprocess.run([*command, "--in-namespace"], env=os.environ | {"TMPDIR": name})
    sys.exit(process.returncode)
