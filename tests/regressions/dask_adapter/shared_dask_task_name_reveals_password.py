"""A shared Dask run's task name is the `repr` of a callable instance, with its password.

The run completes, and no task prints, returns, takes or raises the password. With --control the
graph has the instance's bound method.
"""

import dataclasses
import os

import dask.array as da
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_multi_user_cluster


@dataclasses.dataclass
class Calibrate:
    password: str

    def __call__(self, block):
        return block * 2


def main():
    calibrate = Calibrate("pw" + os.urandom(8).hex())
    image = da.ones(4).map_blocks(calibrate.__call__ if IS_CONTROL else calibrate, dtype=float)
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        with cluster.connect("ada") as ada:
            run = ada.submit(image, shared=True)
            run.result(90)
        process = run_command(issue_user_file(cluster, directory, "bob"), "status", run.id)
        process.check_returncode()
    lines = [line for line in process.stdout.splitlines() if calibrate.password in line]
    exit_with_verdict("bob's `caravel status` has no password", lines[:1] or "none", not lines)


if __name__ == "__main__":
    main()
