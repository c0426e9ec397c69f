"""Usage: `upgrade.py create DIRECTORY` in an earlier release, then `upgrade.py open DIRECTORY`."""

import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np
import pandas as pd

import caravel
from tests.faults.harness.checker import check_history
from tests.faults.harness.graphs import generate_graph
from tests.faults.harness.recording_client import RecordingClient

VALUE_FACTORIES = [
    lambda: np.arange(400_000.0).reshape(800, 500).T,
    lambda: np.ma.masked_less(np.arange(50_000), 9),
    lambda: [(index, index / 3) for index in range(50_000)],
    lambda: set(range(80_000)),
    lambda: {f"tile-{index}" for index in range(5000)},
    lambda: list(np.arange(30_000.0)),
    lambda: {"path": Path("scene.tif"), "bands": [np.ones(9000), b"x" * 900_000]},
    lambda: pd.DataFrame({"area": range(9000), "crop": ["rice", "corn", "soy"] * 3000}),
]


def describe_after_barrier(path, value):
    while not os.path.exists(path):
        time.sleep(0.05)
    return repr(sorted(value) if isinstance(value, set) else value)


def create_runs(cluster, client, recorder, directory):
    generator, runs, value_run_ids = random.Random(3), [], []
    for factory in VALUE_FACTORIES:
        value = caravel.task(factory).bind()
        node = caravel.task(describe_after_barrier).bind(directory / "barrier", value)
        value_run_ids.append(client.submit(node).id)
    for index in range(160):
        graph = generate_graph(generator, 8)
        runs.append((graph.key, recorder.submit_graph(graph, idempotency_key=graph.key)["run_id"]))
        if index == 99:
            for run in runs:
                recorder.read_final_state(*run, 60)
    print("unfinished:", sum(info.finished_at is None for info in client.list_runs(limit=None)))
    for node in cluster.list_nodes():
        os.kill(node.pid, signal.SIGKILL)
    (directory / "runs.json").write_text(json.dumps([runs, value_run_ids]))


def verify_runs(cluster, client, recorder, directory):
    runs, value_run_ids = json.loads((directory / "runs.json").read_text())
    (directory / "barrier").touch()
    for key, run_id in runs:
        recorder.read_final_state(key, run_id, 60)
        try:
            assert client.submit(caravel.task(int).bind(), idempotency_key=key).id == run_id
        except caravel.IdempotencyKeyError as error:  # Since 0.3.0, a key is bound to its graph.
            assert error.run_id == run_id
    print(report := check_history([directory]))
    for factory, run_id in zip(VALUE_FACTORIES, value_run_ids, strict=True):
        run = client.get_run(run_id)
        assert run.result(60) == describe_after_barrier(directory, factory())
        print("restore_count:", run.list_tasks()[0].restore_count)
    assert not report.violations


if __name__ == "__main__":
    root = Path(sys.argv[2])
    with (
        caravel.LocalCluster(workers=4, slots=4, shards=2, directory=root / "data") as local,
        local.connect() as admin,
    ):
        recording_client = RecordingClient(local.cluster_file, root)
        run_step = {"create": create_runs, "open": verify_runs}[sys.argv[1]]
        run_step(local, admin, recording_client, root)
        recording_client.close()
