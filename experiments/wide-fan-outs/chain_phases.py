"""Print the median phases of a hop in microseconds, for chains of no-ops and of 30 MB arrays."""

import itertools
from statistics import median

import caravel
from benchmarks.single_runs import build_array_chain, build_chain


def main():
    with caravel.LocalCluster(workers=16, slots=2) as cluster, cluster.connect() as client:
        for build_graph in [build_chain] * 3 + [build_array_chain] * 2:
            graph = build_graph()
            run = client.submit_graph(graph, next(reversed(graph)))
            run.result()
            tasks = run.list_tasks()
            hops = list(itertools.pairwise(tasks))
            times_s = {
                "function": median(task.finished_at - task.started_at for task in tasks),
                "to_leader": median(task.committed_at - task.finished_at for task in tasks),
                "to_start": median(after.started_at - task.committed_at for task, after in hops),
                "mean_hop": (tasks[-1].started_at - tasks[0].started_at) / len(hops),
            }
            move_count = sum(task.worker != after.worker for task, after in hops)
            phases = " ".join(f"{name}={1e6 * time_s:.0f}" for name, time_s in times_s.items())
            print(build_graph.__name__, phases, f"{move_count=}", flush=True)


if __name__ == "__main__":
    main()
