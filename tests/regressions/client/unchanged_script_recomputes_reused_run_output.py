"""REU1: with `reuse=`, an unchanged script must take every run output, and execute nothing.

The second version of a script also returns an intermediate value. Every later run is that same
version, and reuses the run before it. With `--control` the second run has no `reuse=`. There is no
fault.
"""

import sys

from _support import IS_CONTROL, count_lines, report_outcome, start_cluster_with_client

import caravel


@caravel.task
def load_scene(log_path):
    with open(log_path, "a") as log_file:
        log_file.write("executed\n")
    return bytes(100_000)


def main():
    with start_cluster_with_client() as (_, client, directory):
        log_path, execution_counts = directory / "executions", []
        scene = load_scene.bind(log_path)
        size = caravel.task(len).bind(scene)
        run = client.submit(size)
        run.result(60)
        run = client.submit([size, scene], reuse=None if IS_CONTROL else run)
        run.result(60)
        for _ in range(3):
            previous_count = count_lines(log_path)
            run = client.submit([size, scene], reuse=run)
            run.result(60)
            execution_counts.append(count_lines(log_path) - previous_count)
    return report_outcome("execution_counts=[0, 0, 0]", f"{execution_counts=}")


if __name__ == "__main__":
    sys.exit(main())
