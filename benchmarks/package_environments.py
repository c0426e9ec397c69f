"""Times the builds of package environments, and tasks in a warm one against the worker's own.

    pip download --only-binary :all: --dest wheels scikit-learn==1.5.2
    pip install --no-deps --target client/site-packages wheels/scikit_learn-*
    python -m benchmarks.package_environments wheels client/site-packages

The workers' installation must have another minor version of scikit-learn.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

import caravel
from tests.package_index import serve_package_index

CLIENT_SCRIPT = """
import sys, time, caravel, numpy, sklearn
from sklearn.ensemble import RandomForestClassifier
features = numpy.random.default_rng(0).random((200, 4))
model = RandomForestClassifier(5, random_state=0).fit(features, features[:, 0] > 0.5)
@caravel.task
def classify(model, features):
    return sklearn.__version__, numpy.__version__, model.predict_proba(features)
with caravel.connect(sys.argv[1]) as client:
    for pool in sys.argv[2:]:
        start_time = time.perf_counter()
        nodes = [classify.bind(model, features) for _ in range(4)]
        results = client.submit(nodes, pool=pool).result()
        print(f"{pool} {time.perf_counter() - start_time:.2f} s", end=", ")
        for *versions, probabilities in results:
            assert versions == [sklearn.__version__, numpy.__version__]
            assert (probabilities == model.predict_proba(features)).all()
print(*versions)
"""
TASK_COUNT = 20_000
CHAIN_LENGTH = 500


@caravel.task
def increment(number):
    return number + 1


def measure_builds(client_directory: str | None) -> None:
    """The second pool's worker shares the first one's machine."""
    with caravel.LocalCluster(workers=0, slots=2, shards=1) as cluster:
        for pool in ("first", "second"):
            cluster.add_worker(pool=pool, install_packages=True)
        environment = os.environ | {"PYTHONPATH": client_directory or ""}
        command = [sys.executable, "-c", CLIENT_SCRIPT, str(cluster.cluster_file)]
        subprocess.run([*command, "first", "second", "first"], env=environment, check=True)


def measure_tasks(repeat_count: int) -> None:
    with caravel.LocalCluster(workers=0, slots=2, shards=1) as cluster, cluster.connect() as client:
        cluster.add_worker(pool="plain")
        cluster.add_worker(pool="installing", install_packages=True)
        variants = {
            "plain worker": {"pool": "plain"},
            "own packages": {"pool": "installing"},
            "environment": {"pool": "installing", "requirements": ["scikit-learn==1.5.2"]},
        }
        chain = 0
        for _ in range(CHAIN_LENGTH):
            chain = increment.bind(chain)
        graphs = {
            "map": (increment.map(range(TASK_COUNT)), TASK_COUNT),
            "chain": (chain, CHAIN_LENGTH),
            "one task": (increment.bind(0), 1),
        }
        for graph_name, (graph, task_count) in graphs.items():
            times_us: dict[str, list[int]] = {name: [] for name in variants}
            for _ in range(repeat_count + 1):
                for name, options in variants.items():
                    start_time = time.perf_counter()
                    assert client.submit(graph, **options).wait() == "completed"
                    times_us[name].append(
                        round((time.perf_counter() - start_time) / task_count * 1e6)
                    )
            for name, values in times_us.items():
                print(f"{graph_name}, {name}: {sorted(values[1:])} µs per task")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel_directory", type=Path)
    parser.add_argument("client_directories", nargs="*", type=os.path.abspath)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with serve_package_index() as index:
        index.files = {path.name: path.read_bytes() for path in arguments.wheel_directory.iterdir()}
        for _ in range(arguments.repeats):
            for directory in (None, *arguments.client_directories):
                measure_builds(directory)
        measure_tasks(2 * arguments.repeats + 1)


if __name__ == "__main__":
    main()
