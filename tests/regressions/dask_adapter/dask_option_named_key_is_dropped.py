"""A Dask option that the program sets is silently dropped, because it resembles a credential.

Its name ends in `key`, and its value "tile" is a substring of the shell's unrelated
DASK_TEMPORARY_DIRECTORY. With --control that variable is not set.
"""

import os
import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

SUBMIT_SOURCE = """
import dask
import caravel

dask.config.set({"pipeline.group-key": "tile"})


@caravel.task
def get_group_key():
    return dask.config.get("pipeline.group-key", "scene")


with caravel.connect() as client:
    print(client.submit(get_group_key.bind()).result(timeout=90))
"""


def main():
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        script = directory / "submit.py"
        script.write_text(SUBMIT_SOURCE)
        variables = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        if not IS_CONTROL:
            variables["DASK_TEMPORARY_DIRECTORY"] = str(directory / "tiles")
        command = [sys.executable, script]
        got = subprocess.check_output(command, env=variables, cwd=directory, text=True).strip()
    exit_with_verdict("tile", got, got == "tile")


if __name__ == "__main__":
    main()
