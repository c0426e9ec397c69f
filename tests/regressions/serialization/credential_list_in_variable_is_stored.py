"""A shell credential is stored with a run of `abs(-1)` if the library parses it as a list or tuple.

FSSPEC_WEBDAV has webdav4's `auth` pair. With --control the same passwords are plain strings.
"""

import json
import os
import subprocess
import sys

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

SUBMIT_SOURCE = """
import dask, fsspec
import caravel

with caravel.connect() as client:
    assert client.submit(caravel.task(abs).bind(-1)).result(timeout=90) == 1
"""


def main():
    names = "FSSPEC_WEBDAV", "DASK_CATALOG__CREDENTIALS"
    passwords = {name: "example" + os.urandom(8).hex() for name in names}
    values = [text if IS_CONTROL else ("ada", text) for text in passwords.values()]
    variables = dict(zip(names, (json.dumps({"auth": values[0]}), repr(values[1])), strict=True))
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        script = directory / "submit.py"
        script.write_text(SUBMIT_SOURCE)
        environment = {**os.environ, **variables, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        subprocess.run([sys.executable, script], env=environment, cwd=directory, check=True)
        paths = glob_paths(cluster.directory, "store-0-0/**/*")
        data = b"".join(read_files(paths).values())
    stored_names = [name for name, text in passwords.items() if text.encode() in data]
    exit_with_verdict("no password on a replica's disk", stored_names or "none", not stored_names)


if __name__ == "__main__":
    main()
