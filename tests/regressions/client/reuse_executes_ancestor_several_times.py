"""DUR6: without a fault or a retry, each function executes exactly once in a run.

Every step of a chain is edited. Each step also reads its own band of one unchanged scene, and each
band has a small unchanged summary. `--control` submits the edited graph without `reuse=`.
"""

import sys
import time

from _support import IS_CONTROL, count_lines, report_outcome, start_cluster_with_client

import caravel

BAND_COUNT = 8


@caravel.task
def load_scene(log_path):
    with open(log_path, "a") as log_file:
        log_file.write("executed\n")
    return bytes(1_000_000)


@caravel.task
def extract_band(scene, index):
    return scene[: 100_000 + index]


@caravel.task
def add_band(total, band, weight):
    time.sleep(0.2)
    return total + weight * len(band)


def build_graph(log_path, weight):
    scene, total = load_scene.bind(log_path), 0
    bands = [extract_band.bind(scene, index) for index in range(BAND_COUNT)]
    for band in bands:
        total = add_band.bind(total, band, weight)
    return [total, caravel.task(len).map(bands)]


def main():
    with start_cluster_with_client() as (_, client, directory):
        log_path = directory / "executions"
        first_run = client.submit(build_graph(log_path, weight=1))
        first_run.result(60)
        log_path.unlink()
        client.submit(
            build_graph(log_path, weight=2), reuse=None if IS_CONTROL else first_run
        ).result(60)
        execution_count = count_lines(log_path)
    return report_outcome("execution_count=1", f"{execution_count=}")


if __name__ == "__main__":
    sys.exit(main())
