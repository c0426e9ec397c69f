# requires: root unshare
# marks: slow
"""A replica that starts without a directory creates it with mode 0755, and its files with 0644.

Any account on that machine can then read private runs' passwords and outputs. The directories of
`caravel init` have mode 0700. The control restarts the replica on its own disk. It needs root.
"""

import os
import subprocess
import sys
import time

from _deployment import Cluster
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

PASSWORD = f"dummy-{os.urandom(8).hex()}"
NOBODY_ID = 65534

os.umask(0o022)
with Cluster() as cluster:
    cluster.root.chmod(0o755)  # Like /var/lib. Each machine's directory is from a plain `mkdir`.
    (machines,) = start_machines(cluster, [3])
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        graph = caravel.task(abs).bind(-7)
        client.submit(graph, environment_variables={"DATABASE_PASSWORD": PASSWORD}).result(
            HANG_TIMEOUT_S
        )
    machines[0].stop_replica()
    if not IS_CONTROL:
        machines[0].erase_disk()
    machines[0].start_replica()
    cluster.wait_until_healthy()
    time.sleep(1)
    command = ["grep", "-rls", PASSWORD, machines[0].directory]
    result = subprocess.run(
        command, user=NOBODY_ID, group=NOBODY_ID, extra_groups=[], capture_output=True, text=True
    )
    names = [os.path.basename(path) for path in result.stdout.split()]
sys.exit(report_outcome("no file with the password that `nobody` can read", names, not names))
