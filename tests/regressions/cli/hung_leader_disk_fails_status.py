# requires: root unshare mkfs.ext4 fsfreeze
# marks: slow
"""A leader whose disk hangs keeps leading, and `caravel status` and `caravel usage` fail (STO1).

docs/reliability.md says that another replica takes over. Both followers are healthy.

--control: a follower's disk hangs instead.
--040: run release 0.4.0.
"""

import os
import shutil
import subprocess
import sys
import time

from _deployment import Cluster
from _store_machines import Machine
from _support import IS_CONTROL, report_outcome

PIPELINE = """
import time, caravel
def build_graph(): return [caravel.task(time.sleep).bind(0.3) for _ in range(12)]
"""


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


def mount_disk(cluster, machine):
    image_path = machine.directory / "disk.img"
    run_program("truncate", "--size=500M", image_path)
    run_program("mkfs.ext4", "-q", image_path)
    machine.replica_directory.mkdir()
    run_program("mount", "-o", "loop", image_path, machine.replica_directory)
    source = cluster.directory / machine.replica_directory.name
    shutil.copytree(source, machine.replica_directory, dirs_exist_ok=True)


def main():
    python = os.environ["CARAVEL_040_PYTHON"] if "--040" in sys.argv else sys.executable
    with Cluster(python) as cluster:
        (cluster.root / "pipeline.py").write_text(PIPELINE)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        machines = [Machine(cluster, 0, index) for index in range(3)]
        for machine in machines:
            mount_disk(cluster, machine)
            machine.start_replica()
        cluster.wait_until_healthy()
        cluster.start_worker()
        path = machines[cluster.wait_for_leader()["replica_index"] - IS_CONTROL].replica_directory
        time.sleep(2)
        run_program("fsfreeze", "--freeze", path)
        try:
            run_id = cluster.run_command("submit", "pipeline.py:build_graph", "--wait").stdout
            time.sleep(6)
            results = [
                cluster.run_command(*arguments, check=False)
                for arguments in (["usage"], ["status", run_id.strip()])
            ]
            print(
                *(item.stderr for item in results), cluster.run_command("shard", check=False).stdout
            )
        finally:
            run_program("fsfreeze", "--unfreeze", path)
            cluster.stop_nodes()
            for machine in machines:
                run_program("umount", "--lazy", machine.replica_directory)
    exit_codes = [result.returncode for result in results]
    return report_outcome("exit codes [0, 0]", exit_codes, exit_codes == [0, 0])


if __name__ == "__main__":
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])
    sys.exit(main())
