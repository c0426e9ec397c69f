# requires: root
"""Under root, an ordinary user's task reads the environment of the nodes from /proc.

The executors keep CAP_PERFMON, which recent kernels accept for /proc/PID/environ and maps. Run this
as root. With --control the cluster starts without that capability.
"""

import ctypes
import os
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel

PR_CAPBSET_DROP = 24
CAP_PERFMON = 38


@caravel.task
def read_environment(pid):
    try:
        return Path(f"/proc/{pid}/environ").read_bytes()
    except OSError:
        return b""


def main():
    if IS_CONTROL and os.geteuid() == 0:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(CAP_PERFMON))
    value = "example-" + os.urandom(8).hex()
    os.environ["CARAVEL_" + "EXAMPLE"] = value
    with start_multi_user_cluster() as (cluster, directory):
        del os.environ["CARAVEL_" + "EXAMPLE"]
        nodes = cluster.list_nodes()
        with caravel.connect(issue_user_file(cluster, directory, "ada")) as ada:
            environments = ada.submit(read_environment.map([node.pid for node in nodes])).result(60)
    names = [
        node.name for node, data in zip(nodes, environments, strict=False) if value.encode() in data
    ]
    exit_with_verdict("no node's environment is readable", names or "none is", not names)


if __name__ == "__main__":
    main()
