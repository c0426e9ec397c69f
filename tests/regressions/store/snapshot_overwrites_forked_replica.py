# requires: root unshare
# marks: slow
"""deployment.md: a replica with committed entries that the leader lacks "keeps its data".

Two machines fail, and the outdated third is forced. The shard runs on, a user deletes one run, and
the replicas restart. Then a failed machine's disk is recovered and started. It holds the only copy
of a confirmed run, and the leader's snapshot replaces its log and history without a warning.

--control: the user deletes no run.
"""

import sys
import time

from _deployment import Cluster
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel


def complete_runs(cluster, run_count, deletes_last=False):
    cluster.start_worker()
    with caravel.connect(cluster.cluster_file) as client:
        for _ in range(run_count):
            (run := client.submit(caravel.task(abs).bind(-7))).wait(HANG_TIMEOUT_S)
        if deletes_last:
            run.delete()
    time.sleep(3)
    cluster.stop_process("worker")
    return run.id


def main():
    with Cluster() as cluster:
        (machines,) = start_machines(cluster, [3])
        machines[2].stop_replica()
        run_id = complete_runs(cluster, 1)
        for machine in machines[:2]:
            machine.stop_replica()
            machine.replica_directory.rename(machine.directory / "failed-disk")
        machines[1].replica_directory.mkdir()
        for machine in machines[1:]:  # 0.4.0 needs a forced majority.
            machine.force_verification()
        for machine in machines:
            machine.start_replica()
        cluster.wait_until_healthy()
        complete_runs(cluster, 10, deletes_last=not IS_CONTROL)
        for machine in machines:
            machine.stop_replica()
            machine.start_replica()
            cluster.wait_until_healthy()
        recovered = machines[0]
        recovered.stop_replica()
        recovered.erase_disk()
        recovered.remove_marker()
        (recovered.directory / "failed-disk").rename(recovered.replica_directory)
        recovered.start_replica()
        time.sleep(8)
        print(cluster.run_command("shard", check=False).stdout)
        cluster.stop_nodes()
        files = [path for path in recovered.replica_directory.rglob("*") if path.is_file()]
        got = [path.name for path in files if run_id.encode() in path.read_bytes()]
    return report_outcome("files of the recovered disk that have the run", got, bool(got))


if __name__ == "__main__":
    sys.exit(main())
