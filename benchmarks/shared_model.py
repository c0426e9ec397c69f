"""Times tasks that share one fitted model of 19 MB, as a global or as an argument.

The tasks do not use the model, so the time per task is Caravel's own, on one slot.

Usage: python -m benchmarks.shared_model
"""

import operator
import time

import numpy as np
from sklearn.ensemble import RandomForestClassifier

import caravel

TASK_COUNT = 1000


def main() -> None:
    generator = np.random.default_rng(0)
    features = generator.random((8000, 7))
    labels = (features.sum(1) + generator.random(8000)).astype(int)
    model = RandomForestClassifier(50, random_state=0).fit(features, labels)
    read_global = caravel.task(lambda index: index + len(model))
    read_argument = caravel.task(lambda index, model: index + len(model))
    add = caravel.task(operator.add)
    indices = range(TASK_COUNT)
    builders = {
        "no model": lambda: [add.bind(index, len(model)) for index in indices],
        "global, bind": lambda: [read_global.bind(index) for index in indices],
        "argument, bind": lambda: [read_argument.bind(index, model) for index in indices],
    }
    if hasattr(read_global, "map"):  # For comparisons with 0.3.0.
        builders["global, map"] = lambda: read_global.map(indices)
        builders["argument, map"] = lambda: read_argument.map(indices, model=model)
    with caravel.LocalCluster(workers=1, slots=1) as cluster, cluster.connect() as client:
        client.submit(read_global.bind(0)).result()
        for name, build_nodes in builders.items():
            start_time = time.perf_counter()
            nodes = build_nodes()
            build_time = time.perf_counter()
            run = client.submit(nodes)
            submit_time = time.perf_counter()
            assert run.result() == [index + len(model) for index in indices]
            times_s = np.diff([start_time, build_time, submit_time, time.perf_counter()])
            build_ms, submit_ms, run_ms = times_s * 1000 / TASK_COUNT
            print(f"{name}: per task {build_ms=:.3f} {submit_ms=:.3f} {run_ms=:.3f}", flush=True)


if __name__ == "__main__":
    main()
