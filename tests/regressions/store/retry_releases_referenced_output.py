"""REU5, API11: a retry holds the data of `get_output` until its own deletion.

A run reads an earlier run's masked array through `get_output`, fails, and is retried. After the
retry has completed, the two earlier runs are deleted. `--control` uses a plain array.
"""

import os
import sys

import numpy as np
from _stored_values import StoredValue
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, start_cluster_with_client

import caravel


@caravel.task
def load_tile(is_masked):
    tile = np.arange(10_000)
    return StoredValue(np.ma.masked_less(tile, 0)) if is_masked else tile


@caravel.task(retries=0)
def sum_tile(tile, marker_path):
    os.stat(marker_path)
    return int(tile.sum())


def main():
    with start_cluster_with_client(workers=1) as (_, client, directory):
        source_run = client.submit(load_tile.bind(not IS_CONTROL))
        source_run.wait(HANG_TIMEOUT_S)
        failed_run = client.submit(sum_tile.bind(source_run.get_output(), directory / "marker"))
        assert failed_run.wait(HANG_TIMEOUT_S) == "failed"
        (directory / "marker").touch()
        retry = failed_run.retry()
        expected = retry.result(HANG_TIMEOUT_S)
        source_run.delete()
        failed_run.delete()
        tasks = {task.name: task for task in retry.list_tasks()}
        print(f"get_output has is_stored={tasks['get_output'].is_stored}")
        try:
            outcome = retry.replay_task(tasks["sum_tile"].index)
        except caravel.CaravelError as error:
            outcome = f"{type(error).__name__}: {error}"
    return report_outcome(expected, outcome)


if __name__ == "__main__":
    sys.exit(main())
