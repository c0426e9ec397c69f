"""Print the phases of repeated fan-outs and joins: fan_out_phases.py WORKER_COUNT [REPEAT_COUNT]

Times are the percentiles 0, 1, 50, 99 and 100 in ms, since the parents' end.
"""

import sys
import time

import caravel
from benchmarks.latency import measure_fan_out_s, measure_join_s
from benchmarks.workloads.functions import sleep_until


def format_times(times, origin):
    times = sorted(1e3 * (item - origin) for item in times)
    shares = 0, 0.01, 0.5, 0.99, 1
    return "/".join(f"{times[int(share * (len(times) - 1))]:.0f}" for share in shares)


def list_last_tasks(client):
    return client.get_run(client.list_runs(limit=1)[0].id).list_tasks()


def main():
    worker_count, repeat_count = int(sys.argv[1]), int(sys.argv[2])
    with (
        caravel.LocalCluster(workers=worker_count, slots=8) as cluster,
        cluster.connect() as client,
    ):
        end_time, task = time.time() + 3 + worker_count / 100, caravel.task(sleep_until)
        client.submit([task.bind(end_time, index) for index in range(8 * worker_count)]).result()
        used_ids = set()
        for _ in range(repeat_count):
            measure_fan_out_s(client, 5 * worker_count)
            root, *leaves, _ = list_last_tasks(client)
            origin, worker_ids = root.finished_at, {task.worker for task in leaves}
            print(
                f"ready {1e3 * (leaves[0].ready_at - origin):.0f}",
                "fetch",
                format_times([task.fetch_s or 0 for task in leaves], 0),
                "start",
                format_times([task.started_at for task in leaves], origin),
                f"workers {len(worker_ids)} new {len(worker_ids - used_ids)}",
                flush=True,
            )
            used_ids |= worker_ids
        for _ in range(repeat_count):
            delay_s = measure_join_s(client, 2 * worker_count)
            *parents, join = list_last_tasks(client)
            origin = join.started_at - delay_s
            print(
                "end",
                format_times([task.finished_at for task in parents], origin),
                "commit",
                format_times([task.committed_at for task in parents], origin),
                f"join {1e3 * delay_s:.0f} workers {len({task.worker for task in parents})}",
                flush=True,
            )


if __name__ == "__main__":
    main()
