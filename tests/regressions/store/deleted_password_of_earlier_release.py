# requires: CARAVEL_030_PYTHON
# marks: slow
"""K68: the variables that 0.3.0 stored stay on the store's disks after their runs' deletion.

0.3.0 deletes one run. This release deletes another, while one replica is down.
"""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from _live_files import glob_paths, read_files
from _support import exit_with_verdict, poll_until

import caravel

PROGRAM = """
import os, sys, caravel
with caravel.LocalCluster(1, 1, directory=sys.argv[1]) as cluster, cluster.connect() as client:
    for password in sys.argv[2:]:
        os.environ["CATALOG_PASSWORD"] = password
        (run := client.submit(caravel.task(abs).bind(-1))).result(60)
    run.delete()
"""


def list_files_with_passwords(directory, passwords):
    names = set()
    for path, data in read_files(glob_paths(directory, "store-*/**/*")).items():
        if any(password.encode() in data for password in passwords):
            names.add(str(path.relative_to(directory)))
    return sorted(names)


def main():
    passwords = ["example-" + os.urandom(8).hex() for _ in range(2)]
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        python = os.environ["CARAVEL_030_PYTHON"]
        subprocess.run([python, "-c", PROGRAM, directory, *passwords], check=True, cwd=parent)
        assert all(list_files_with_passwords(directory, [item]) for item in passwords)
        with caravel.LocalCluster(0, directory=directory) as cluster, cluster.connect() as client:
            follower = next(node for node in cluster.list_nodes() if not node.is_leader)
            os.kill(follower.pid, signal.SIGKILL)
            (info,) = client.list_runs()
            client.get_run(info.id).delete()
            cluster.restart_node(follower.name)
            poll_until(lambda: not list_files_with_passwords(directory, passwords), interval_s=0.2)
            names = list_files_with_passwords(directory, passwords)
    return exit_with_verdict("no file has a password", names or "none has one", not names)


if __name__ == "__main__":
    sys.exit(main())
