"""Run the same arrivals on one cluster under several CPU priorities of its workers and executors.

    python experiments/cpu-priorities/compare_priorities.py 0:other 7:other 7:batch

Each argument is `niceness:policy`. Lowering the niceness again needs root.
"""

import os
import subprocess
import sys

import psutil

import caravel

POLICIES = {"other": os.SCHED_OTHER, "batch": os.SCHED_BATCH}

if __name__ == "__main__":
    with caravel.LocalCluster(workers=1000, slots=8) as cluster:
        replica_ids = {node.pid for node in cluster.list_nodes() if node.role != "worker"}
        process_ids = {item.pid for item in psutil.Process().children(recursive=True)} - replica_ids
        command = [sys.executable, "-m", "benchmarks.mix", "--duration=8", "--seed=11"]
        command += ["--workers=1000", "--rate=15000"]
        for variant in sys.argv[1:]:
            niceness, policy = variant.split(":")
            for process_id in process_ids:
                os.sched_setscheduler(process_id, POLICIES[policy], os.sched_param(0))
                os.setpriority(os.PRIO_PROCESS, process_id, int(niceness))
            report = subprocess.check_output([*command, f"--cluster={cluster.cluster_file}"])
            for line in report.decode().splitlines():
                if line.startswith(("mean_critical_path_ms:", "slowdown:", "cpu_us_per_task:")):
                    print(variant, line, flush=True)
