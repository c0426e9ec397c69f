"""WRK1, VAL9: a deterministic run must complete after a crash, without a shared file system.

A task loads a netCDF file of its local package. Workers lack the client's directory, so each
executor has a copy of the package under a random path. xarray records that path in
`encoding["source"]`, so a recomputation has other bytes.

With --control, workers see the client's directory. The worker still crashes.
"""

import shutil
import tempfile
from pathlib import Path

from _local_package import import_package
from _nodes import crash_workers
from _recomputation import join_inputs, wait_for_gate
from _support import IS_CONTROL, exit_with_verdict, get_run_outcome, start_cluster, wait_until

import caravel


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(workers=0) as cluster,
        cluster.connect() as client,
    ):
        package, package_directory = import_package(directory)
        table = caravel.task(package.load_table).bind()
        run = client.submit(join_inputs.bind(table, wait_for_gate.bind(table, directory)))
        if not IS_CONTROL:
            shutil.rmtree(package_directory)
        cluster.add_worker()
        wait_until(Path(directory, "was_read").exists)
        crash_workers(cluster)
        Path(directory, "gate").touch()
        outcome = get_run_outcome(run)
    exit_with_verdict("completed", outcome)


if __name__ == "__main__":
    main()
