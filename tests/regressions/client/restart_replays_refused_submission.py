# marks: slow
"""After two clean restarts of the cluster, confirmed and completed runs no longer exist.

Between the restarts, a client deletes old runs and submits new ones with the same large literals.
The log then has submissions that were refused for stale receipts, and repeated under a new ID.
The second restart rolls the history back, and its replay accepts those refused submissions.
With `--no-key`, the refused runs appear and execute instead. `--control` omits the first restart.
"""

import collections
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, describe_call, report_outcome

import caravel

RUN_COUNT, HAS_KEY = 30, "--no-key" not in sys.argv


@caravel.task
def measure_model(model):
    return len(model)


@contextlib.contextmanager
def open_cluster(directory):
    options = {"workers": 1, "slots": 2, "memory_limit": 256 * MIB}
    with caravel.LocalCluster(directory=directory, **options) as cluster:
        with cluster.connect() as client:
            yield client
        time.sleep(1)


def submit_old_runs(client, models):
    runs = [client.submit(measure_model.bind(model)) for model in models]
    assert all(run.result(HANG_TIMEOUT_S) for run in runs)
    for _ in range(6):  # Over 16 MiB of log, so that each replica takes a snapshot.
        filler_run = client.submit(caravel.task(os.urandom).map([4000] * 1000))
        filler_run.wait(HANG_TIMEOUT_S)
        filler_run.delete()
    return [run.id for run in runs]


def replace_runs(client, old_ids, models):
    new_ids = []
    for index, (old_id, model) in enumerate(zip(old_ids, models, strict=True)):
        node = measure_model.bind(model)
        client.get_run(old_id).delete()
        run = client.submit(node, idempotency_key=f"job-{index}" if HAS_KEY else None)
        assert run.result(HANG_TIMEOUT_S) == len(model)
        new_ids.append(run.id)
    return new_ids


def main():
    models = [os.urandom(100_000) for _ in range(RUN_COUNT)]
    with tempfile.TemporaryDirectory() as path:
        directory = Path(path, "cluster")
        with open_cluster(directory) as client:
            old_ids = submit_old_runs(client, models)
            if IS_CONTROL:
                new_ids = replace_runs(client, old_ids, models)
        if not IS_CONTROL:
            with open_cluster(directory) as client:
                new_ids = replace_runs(client, old_ids, models)
        with open_cluster(directory) as client:
            outcomes = [
                describe_call(lambda x=x: client.get_run(x).result(HANG_TIMEOUT_S)) for x in new_ids
            ]
            print(collections.Counter(outcome.split(":")[0] for outcome in outcomes))
            lost_count = RUN_COUNT - outcomes.count("result=100000")
            unknown_runs = [info for info in client.list_runs(None) if info.id not in new_ids]
            print("unknown runs:", collections.Counter(info.status.value for info in unknown_runs))
    got = f"{lost_count=} unknown_count={len(unknown_runs)}"
    return report_outcome("lost_count=0 unknown_count=0", got)


if __name__ == "__main__":
    sys.exit(main())
