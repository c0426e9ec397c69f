# case: stored known-issue: K59
# case: deleted
"""A password in a sent variable is readable on a replica's disk, also after its run's deletion.

With --control the variable is not sent.
"""

import os
import sys

from _live_files import glob_paths, read_files
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, poll_until
from _users import start_multi_user_cluster

import caravel


def list_file_names(directory, password):
    files = read_files(glob_paths(directory, "store-*/**/*"))
    return {path.name for path, data in files.items() if password.encode() in data}


def main():
    password = "example-" + os.urandom(8).hex()
    variables = {} if IS_CONTROL else {"CATALOG_PASSWORD": password}
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        run = client.submit(caravel.task(abs).bind(-1), environment_variables=variables)
        assert run.result(HANG_TIMEOUT_S) == 1
        if "deleted" in sys.argv:
            run.delete()
            poll_until(lambda: not list_file_names(cluster.directory, password), interval_s=0.2)
        cluster.close()
        names = list_file_names(cluster.directory, password)
    exit_with_verdict("no file has the password", sorted(names) or "none has it", not names)


if __name__ == "__main__":
    main()
