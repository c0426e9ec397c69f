# requires: root
# marks: slow
"""A shard with a higher `address_version` gives workers another shard's retired addresses (STO16).

Shard 1 loses two machines, and resumes at new addresses as in docs/deployment.md, "A stalled
shard". Two machines of shard 0 are replaced later, and every machine gets the new cluster file.
After the next election in shard 1, no run of shard 0 can save an output, though all replicas are healthy.
`--control` starts the empty replicas at the old addresses. `--040` uses release 0.4.0.
"""

import os
import signal
import subprocess
import sys
import time

from _deployment import Cluster, read_config, write_config
from _store_machines import replace_machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

CLIENT = f"""
import os, sys, caravel
with caravel.connect(sys.argv[1]) as client:
    runs = []
    while len(runs) < 3:
        run = client.submit(caravel.task(os.urandom).bind(300_000))
        if run.id.startswith("00"):
            runs.append(run)
    try:
        print(sum(len(run.result({HANG_TIMEOUT_S})) == 300_000 for run in runs))
    except caravel.CaravelError as error:
        print(0, repr(error))
"""


def complete_runs(cluster):
    command = [cluster.python, "-c", CLIENT, cluster.cluster_file]
    result = subprocess.run(command, capture_output=True, text=True, cwd=cluster.root)
    return result.stdout.strip() or result.stderr.strip()[-400:]


def resume_shard(cluster, machines):
    for machine in machines:
        machine.stop_replica(signal.SIGKILL)
    config = read_config(machines[0].cluster_file)
    if not IS_CONTROL:
        config["shards"][1][1:] = cluster.allocate_addresses(2)
        config["address_version"] = 1
    for machine in machines[1:]:
        machine.erase_disk()
        machine.remove_marker()
    machines[0].force_verification()
    if cluster.python != sys.executable:  # 0.4.0 needs a forced majority.
        write_config(machines[1].cluster_file, config)
        machines[1].start_replica()
        time.sleep(3)
        machines[1].stop_replica()
        machines[1].force_verification()
    for machine in machines:
        write_config(machine.cluster_file, config)
        machine.start_replica()
    cluster.wait_until_healthy(machines[0].cluster_file)


def find_leader(cluster, shard_index):
    rows = cluster.list_replicas()
    prefix = f"store-{shard_index}-"
    names = [row["name"] for row in rows if row["state"] == "leader"]
    return next((name for name in names if name.startswith(prefix)), None)


def main():
    python = os.environ["CARAVEL_040_PYTHON"] if "--040" in sys.argv else sys.executable
    with Cluster(python) as cluster:
        shards = start_machines(cluster, [3, 3])
        cluster.start_worker()
        resume_shard(cluster, shards[1])
        for replica_index in (0, 1):
            replace_machine(cluster, shards[0], replica_index)
            cluster.wait_until_healthy()
        for machine in shards[1]:
            machine.copy_cluster_file()
        print("before the election:", complete_runs(cluster))
        leader = shards[1][
            int(wait_until(lambda: find_leader(cluster, 1), description="a leader")[-1])
        ]
        leader.stop_replica()
        leader.start_replica()
        cluster.wait_until_healthy()
        got = complete_runs(cluster)
        cluster.wait_until_healthy()
    return report_outcome("3 completed runs of shard 0", got, got == "3")


if __name__ == "__main__":
    sys.exit(main())
