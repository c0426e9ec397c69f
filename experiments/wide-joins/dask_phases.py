"""Compare the phases of the Dask workloads: dask_phases.py REPEAT_COUNT CHECKOUT...

Each checkout keeps one cluster, and their runs alternate. Times are medians in ms.
"""

import json
import os
import statistics
import subprocess
import sys
import time

import caravel
from benchmarks.dask_workloads import WORKLOADS


def measure_phases(client, collection):
    start_time = time.time()
    collection.compute(scheduler=client.get)
    end_time = time.time()
    run = client.get_run(client.list_runs(limit=1)[0].id)
    info, tasks = run.get_info(), run.list_tasks()
    remote_reads = {(i, x.worker) for x in tasks for i in x.inputs if tasks[i].worker != x.worker}
    return {
        "total": 1e3 * (end_time - start_time),
        "submit": 1e3 * (info.submitted_at - start_time),
        "run": 1e3 * (info.finished_at - info.submitted_at),
        "result": 1e3 * (end_time - info.finished_at),
        "functions": 1e3 * sum(task.finished_at - task.started_at for task in tasks),
        "tasks": len(tasks),
        "moved_mb": sum(tasks[index].size for index, _ in remote_reads) / 1e6,
    }


def serve_requests():
    with caravel.LocalCluster(workers=4, slots=8) as cluster, cluster.connect() as client:
        for name, seed in map(str.split, sys.stdin):
            print(json.dumps(measure_phases(client, WORKLOADS[name](int(seed)))), flush=True)


def compare_checkouts(repeat_count, checkouts):
    servers = {
        checkout: subprocess.Popen(
            [sys.executable, __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            cwd=checkout,
            env=os.environ | {"PYTHONPATH": f"{checkout}/src:{checkout}"},
        )
        for checkout in checkouts
    }
    for name in "tree_reduction", "tall_skinny_qr", "svd", "temporal_composite":
        rows = {checkout: [] for checkout in checkouts}
        for seed in range(1 + repeat_count):
            for checkout, server in servers.items():
                print(name, seed, file=server.stdin, flush=True)
                rows[checkout].append(json.loads(server.stdout.readline()))
        for checkout, (first, *repeats) in rows.items():
            medians = {key: round(statistics.median(row[key] for row in repeats)) for key in first}
            totals = [round(row["total"]) for row in rows[checkout]]
            print(name, checkout, medians, totals, flush=True)
    for server in servers.values():
        server.communicate()


if __name__ == "__main__":
    if sys.argv[1:]:
        compare_checkouts(int(sys.argv[1]), sys.argv[2:])
    else:
        serve_requests()
