# known-issue: K63
# requires: root
"""K63: under Landlock, a task's `chmod` lets another account open `cluster.toml` for a moment.

The nodes run without CAP_SYS_ADMIN, so they use Landlock. A process of the account `nobody` polls
the file. With --control, they keep that capability and use a mount namespace. Needs root and `setpriv`.
"""

import os
import sys
import time

from _cases import TIMEOUT_S
from _support import IS_CONTROL, exit_with_verdict, start_cluster_with_directory

import caravel

if not IS_CONTROL and "--restricted" not in sys.argv:
    options = ["--bounding-set=-sys_admin", "--inh-caps=-sys_admin"]
    os.execvp("setpriv", ["setpriv", *options, sys.executable, *sys.argv, "--restricted"])
os.environ["CARAVEL_TASK_ISOLATION"] = "required"


@caravel.task(retries=0)
def widen_permissions(path):
    """Return whether this task can open `path` itself."""
    try:
        for _ in range(20):
            os.chmod(os.path.dirname(path), 0o755)
            os.chmod(path, 0o644)
            time.sleep(0.05)
        return bool(open(path).read())
    except OSError:
        return False


def poll_file(path, duration_s):
    """Fork a process of the account `nobody`, which exits with 1 once it has read the secret."""
    if pid := os.fork():
        return pid
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        try:
            os._exit(int(b"secret" in os.read(os.open(path, os.O_RDONLY), 65536)))
        except OSError:
            continue
    os._exit(0)


with start_cluster_with_directory() as (cluster, directory):
    directory.parent.chmod(0o755)  # As /var/lib is.
    path = str(cluster.cluster_file)
    assert os.waitpid(poll_file(path, 0.5), 0)[1] == 0
    pid, got = poll_file(path, 60), {"task": False}
    with cluster.connect(user="ada") as client:
        # On a busy machine one task can miss the race, so they repeat until the poll ends.
        while "other account" not in got:
            got["task"] |= client.submit(widen_permissions.bind(path)).result(TIMEOUT_S)
            if (status := os.waitpid(pid, os.WNOHANG))[0]:
                got["other account"] = status[1] != 0
exit_with_verdict({"task": False, "other account": False}, got)
