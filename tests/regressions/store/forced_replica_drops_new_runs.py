# requires: root
# marks: slow
"""After `force-verify` of a replica with a corrupt log, NEW confirmed runs vanish.

Two machines are lost, and the third has one corrupt byte in its log. The runs from before the
recovery may be lost, but those after it must not. The control has an intact log. It needs root.
"""

import sys
import time

from _deployment import Cluster
from _history import complete_runs, count_readable_runs, wait_for_snapshots
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

MARKER_NAME = "corrupt-this-entry"

with Cluster() as cluster:
    (machines,) = start_machines(cluster, [3])
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        wait_for_snapshots(client, machines)
        time.sleep(1)
        client.submit(caravel.task(abs).bind(-7), name=MARKER_NAME).result(HANG_TIMEOUT_S)
        complete_runs(client, 10)
    cluster.wait_until_healthy()
    cluster.stop_process("worker")
    for machine in machines:
        machine.stop_replica()
        machine.remove_marker()
    for machine in machines[1:]:
        machine.erase_disk()
        machine.replica_directory.mkdir()
    for path in () if IS_CONTROL else machines[0].replica_directory.glob("wal.*"):
        path.write_bytes(path.read_bytes().replace(MARKER_NAME.encode(), b"Corrupt-this-entry"))
    for machine in machines[:2]:
        machine.force_verification()
    for machine in machines:
        machine.start_replica()
    cluster.start_worker()
    cluster.wait_until_healthy()
    with caravel.connect(cluster.cluster_file) as client:
        readable_count = count_readable_runs(client, 5)
    print("is_healthy:", cluster.is_healthy())
sys.exit(report_outcome("5 readable new runs", readable_count, readable_count == 5))
