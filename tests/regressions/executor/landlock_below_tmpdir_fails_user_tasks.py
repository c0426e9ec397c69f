# requires: root
"""Under Landlock, every task of an issued user fails if the cluster directory is below TMPDIR.

Run this as root. Dropping CAP_SYS_ADMIN refuses the namespaces, as Docker's default profile does.
With --control TMPDIR is a sibling of the cluster directory.
"""

import ctypes
import os
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20
PR_CAPBSET_DROP = 24
CAP_SYS_ADMIN = 21


def main():
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(CAP_SYS_ADMIN))
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        temporary_directory = Path(name, "tmp") if IS_CONTROL else Path(name)
        temporary_directory.mkdir(exist_ok=True)
        os.environ.update(TMPDIR=str(temporary_directory), CARAVEL_TASK_ISOLATION="required")
        directory = Path(name, "project", ".caravel")
        cluster = caravel.LocalCluster(1, 1, directory=directory, memory_limit=MEMORY_LIMIT)
        try:
            with caravel.connect(issue_user_file(cluster, Path(name), "ada")) as ada:
                run = ada.submit(caravel.task(abs).bind(-1))
                run.wait(timeout=60)
                failure = run.get_info().failure
                got = failure.failure.message.replace(name, "$TMPDIR") if failure else run.result()
        finally:
            cluster.close()
            remove_cluster_directory(directory)
    exit_with_verdict("abs(-1) gives 1", got, got == 1)


if __name__ == "__main__":
    main()
