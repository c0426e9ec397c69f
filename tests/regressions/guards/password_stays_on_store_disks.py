# case: stored known-issue: K59 K68
# case: deleted known-issue: K60
"""A password in a sent variable is readable on a replica's disk, also after its run's deletion.

With --control the variable is not sent.
"""

import os
import sys
import time

from _cluster import IS_CONTROL, report_outcome, start_cluster

import caravel


def main():
    password = "example-" + os.urandom(8).hex()
    variables = {} if IS_CONTROL else {"CATALOG_PASSWORD": password}
    with start_cluster() as (cluster, _), cluster.connect() as client:
        run = client.submit(caravel.task(abs).bind(-1), environment_variables=variables)
        assert run.result(60) == 1
        if "deleted" in sys.argv:
            run.delete()
            time.sleep(3)
        cluster.close()
        paths = [path for path in cluster.directory.glob("store-*/**/*") if path.is_file()]
        names = {path.name for path in paths if password.encode() in path.read_bytes()}
    report_outcome("no file has the password", sorted(names) or "none has it", not names)


if __name__ == "__main__":
    main()
