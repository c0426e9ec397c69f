# requires: root
# requires: root
"""Under Landlock, a cluster below /tmp gives tasks a TMPDIR that is too long for Unix sockets.

Dropping CAP_SYS_ADMIN refuses the namespaces, as Docker's default profile does. With --control the
cluster directory's path is short.
"""

import ctypes
import multiprocessing
import os
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict

import caravel
from caravel.cluster.provisioning import remove_cluster_directory

MEMORY_LIMIT = 256 << 20
PR_CAPBSET_DROP = 24
CAP_SYS_ADMIN = 21


@caravel.task
def use_manager():
    with multiprocessing.Manager() as manager:
        return len(manager.list([1]))


def main():
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(CAP_SYS_ADMIN))
    os.environ.pop("TMPDIR", None)
    os.environ["CARAVEL_TASK_ISOLATION"] = "required"
    with tempfile.TemporaryDirectory(prefix="find-", dir="/tmp") as name:
        project = "" if IS_CONTROL else "pytest-of-root/pytest-0/test_flood_map0"
        directory = Path(name, project, ".caravel")
        try:
            with (
                caravel.LocalCluster(
                    1, 1, directory=directory, memory_limit=MEMORY_LIMIT
                ) as cluster,
                cluster.connect() as client,
            ):
                got = client.submit(use_manager.bind()).result(60)
        except caravel.CaravelError as error:
            got = f"{type(error).__name__}: {error}".splitlines()[0]
        finally:
            remove_cluster_directory(directory)
    exit_with_verdict("1", got, got == 1)


if __name__ == "__main__":
    main()
