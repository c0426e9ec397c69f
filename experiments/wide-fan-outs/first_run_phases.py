"""Print the phases of a new cluster's first runs: first_run_phases.py WORKER_COUNT SCENARIO SCALE

Times are seconds since the submission's start. Use PYTHONPATH=RELEASE/src:. for another release.
"""

import sys
import time

import caravel
from benchmarks.workloads.scenarios import SCENARIOS
from benchmarks.workloads.shapes import compute_depths


def describe_stage(tasks, origin):
    start_times = sorted(task.started_at - origin for task in tasks)
    return (
        f"start {start_times[0]:.2f}/{start_times[len(tasks) // 2]:.2f}/{start_times[-1]:.2f} "
        f"fetch {max(task.fetch_s or 0 for task in tasks):.2f} "
        f"workers {len({task.worker for task in tasks})}"
    )


def main():
    worker_count, name, scale = int(sys.argv[1]), sys.argv[2], float(sys.argv[3])
    with (
        caravel.LocalCluster(
            workers=worker_count, slots=8, shards=1, memory_limit=2**29
        ) as cluster,
        cluster.connect() as client,
    ):
        for arrival in list(SCENARIOS[name](8 * worker_count, 12, scale, 1))[:3]:
            workflow = arrival.build_workflow()
            graph = workflow.build_graph()
            time.sleep(1)
            origin = time.time()
            run = client.submit_graph(graph, next(reversed(graph)))
            texts = [f"submit {time.time() - origin:.2f}"]
            run.result()
            tasks = run.list_tasks()
            for depth in sorted(set(compute_depths(workflow.shape))):
                stage = [task for task in tasks if task.name.endswith(f"_{depth}")]
                texts.append(describe_stage(stage, origin))
            print(" | ".join(texts), flush=True)


if __name__ == "__main__":
    main()
