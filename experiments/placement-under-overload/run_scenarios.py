"""The scenarios of `benchmarks.mix` through the public client alone, so that 0.2.1 runs them too.

Usage: PYTHONPATH=RELEASE/src:. python run_scenarios.py WORKER_COUNT SCENARIO...
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import caravel
from benchmarks.workloads.scenarios import FLOOD_USER, SCENARIOS
from benchmarks.workloads.shapes import list_sinks
from benchmarks.workloads.workflow import compute_checksum

# Name: seconds, payload scale, shards.
SETTINGS = {
    "backlog": (12, 0.01, 2),
    "hot-inputs": (12, 0.15, 1),
    "exchange": (10, 0.1, 1),
    "fan-out": (10, 1, 1),
}


def run_scenario(name, worker_count):
    duration_s, scale, shard_count = SETTINGS[name]
    arrivals = list(SCENARIOS[name](8 * worker_count, duration_s, scale, 1))
    workflows = [arrival.build_workflow() for arrival in arrivals]
    graphs = [workflow.build_graph() for workflow in workflows]

    def execute_run(arrival, workflow, graph):
        keys = list(graph)
        keys = [keys[index] for index in list_sinks(workflow.shape)]
        time.sleep(max(start_time + arrival.time_s - time.monotonic(), 0))
        run = client.submit_graph(graph, keys, user=arrival.user)
        run.wait(120)
        latency_s = time.monotonic() - start_time - arrival.time_s
        work_s = sum(workflow.durations_s) / (8 * worker_count)
        return latency_s / max(workflow.compute_critical_path_s(), work_s), run

    with (
        caravel.LocalCluster(
            workers=worker_count, slots=8, shards=shard_count, memory_limit=2**29
        ) as cluster,
        cluster.connect() as client,
        ThreadPoolExecutor(len(arrivals)) as pool,
    ):
        start_time = time.monotonic() + 1
        results = list(pool.map(execute_run, arrivals, workflows, graphs))
        end_s = time.monotonic() - start_time
        for workflow, (_, run) in zip(workflows, results, strict=True):
            if name != "hot-inputs":  # Its sequential evaluation hashes hundreds of gigabytes.
                assert compute_checksum(*run.result()) == workflow.compute_expected_checksum()
    slowdowns = [
        round(slowdown, 2)
        for arrival, (slowdown, _) in zip(arrivals, results, strict=True)
        if arrival.user != FLOOD_USER
    ]
    print(name, f"{end_s=:.1f}", sorted(slowdowns) if name == "backlog" else slowdowns, flush=True)


if __name__ == "__main__":
    for scenario_name in sys.argv[2:]:
        run_scenario(scenario_name, int(sys.argv[1]))
