"""A storage credential in the client's shell is stored with a run whose code never names it.

The client imports fsspec, as Dask's dataframes, Zarr and xarray's backends do. The task uses no
library. With --control the client does not import fsspec.
"""

import os
import subprocess
import sys

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

SUBMIT_SOURCE = """
import caravel
{import_statement}

with caravel.connect() as client:
    assert client.submit(caravel.task(abs).bind(-1)).result(timeout=60) == 1
"""


def main():
    names = ["FSSPEC_S3_SECRET", "FSSPEC_ABFS_ACCOUNT_KEY", "AWS_SECRET_ACCESS_KEY"]
    variables = {name: "example" + os.urandom(8).hex() for name in names}
    with start_multi_user_cluster() as (cluster, directory):
        script = directory / "submit.py"
        script.write_text(
            SUBMIT_SOURCE.format(import_statement="" if IS_CONTROL else "import fsspec")
        )
        cluster_file = issue_user_file(cluster, directory, "ada")
        environment = {**os.environ, **variables, "CARAVEL_CLUSTER": str(cluster_file)}
        subprocess.run([sys.executable, script], env=environment, cwd=directory, check=True)
        paths = glob_paths(cluster.directory, "store-0-0/**/*")
        data = b"".join(read_files(paths).values())
    stored_names = [name for name, value in variables.items() if value.encode() in data]
    exit_with_verdict(
        "no value is on a replica's disk", stored_names or "none is", not stored_names
    )


if __name__ == "__main__":
    main()
