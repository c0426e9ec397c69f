# requires: root
# marks: slow
"""After a backup is unpacked over the replicas' directories, new confirmed runs vanish.

The stopped replicas are backed up, run again and lose power. The backup is copied over them, as
`tar -x`, `rsync -a` or `cp -a` do. That leaves the later `history.sqlite-wal`.
The control empties the directories before the restore. It needs root.
"""

import shutil
import signal
import sys
import time

from _deployment import Cluster
from _history import complete_runs, count_readable_runs, wait_for_snapshots
from _store_machines import start_machines
from _support import IS_CONTROL, report_outcome

import caravel


def start_nodes(cluster, machines):
    for machine in machines:
        machine.start_replica()
    cluster.start_worker()
    cluster.wait_until_healthy()


with Cluster() as cluster:
    (machines,) = start_machines(cluster, [3])
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        wait_for_snapshots(client, machines)
    cluster.wait_until_healthy()
    cluster.stop_process("worker")
    for machine in machines:
        machine.stop_replica()
        shutil.copytree(machine.replica_directory, machine.directory / "backup")
    start_nodes(cluster, machines)
    with caravel.connect(cluster.cluster_file) as client:
        complete_runs(client, 10)
    time.sleep(1.5)
    cluster.stop_process("worker")
    for machine in machines:
        machine.stop_replica(signal.SIGKILL)
        machine.remove_marker()
        if IS_CONTROL:
            machine.erase_disk()
        shutil.copytree(machine.directory / "backup", machine.replica_directory, dirs_exist_ok=True)
    start_nodes(cluster, machines)
    with caravel.connect(cluster.cluster_file) as client:
        readable_count = count_readable_runs(client, 5)
    print("is_healthy:", cluster.is_healthy())
sys.exit(report_outcome("5 readable new runs", readable_count, readable_count == 5))
