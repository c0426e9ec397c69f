"""Print the median phases of the Dask workloads in ms: dask_phases.py REPEAT_COUNT NAME..."""

import statistics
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


def main():
    with caravel.LocalCluster(workers=4, slots=8) as cluster, cluster.connect() as client:
        for name in sys.argv[2:]:
            seeds = range(1 + int(sys.argv[1]))
            first, *rows = [measure_phases(client, WORKLOADS[name](seed)) for seed in seeds]
            medians = {key: round(statistics.median(row[key] for row in rows)) for key in first}
            print(name, medians, "first", [round(value) for value in first.values()], flush=True)


if __name__ == "__main__":
    main()
