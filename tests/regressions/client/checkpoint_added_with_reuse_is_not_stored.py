"""DUR9, REU1: the output of a task with `checkpoint=True` must be stored, and never recomputed.

As docs/reuse.md advises, the user adds `checkpoint=True` to the expensive step, and then edits the
step after it several times, each time with `reuse=`. An unchanged second reader of the expensive
step is the trigger, which `--control` omits. There is no fault.
"""

import sys

from _support import IS_CONTROL, count_lines, report_outcome, start_cluster_with_client

import caravel


@caravel.task
def load_scene(log_path):
    with open(log_path, "a") as log_file:
        log_file.write("executed\n")
    return bytes(100_000)


@caravel.task
def classify(scene, threshold):
    return len(scene) * threshold


def build_graph(log_path, threshold, checkpoint):
    scene = load_scene.options(checkpoint=checkpoint).bind(log_path)
    return [classify.bind(scene, threshold)] + (
        [] if IS_CONTROL else [caravel.task(len).bind(scene)]
    )


def main():
    with start_cluster_with_client() as (_, client, directory):
        log_path, execution_counts = directory / "executions", []
        run = client.submit(build_graph(log_path, 0, checkpoint=False))
        run.result(60)
        for threshold in (1, 2, 3, 4):
            previous_count = count_lines(log_path)
            run = client.submit(build_graph(log_path, threshold, checkpoint=True), reuse=run)
            run.result(60)
            execution_counts.append(count_lines(log_path) - previous_count)
            task = next(task for task in run.list_tasks() if task.name == "load_scene")
            print(f"{threshold=} {task.is_stored=} {task.is_reused=} {task.restore_count=}")
    return report_outcome("execution_counts=[1, 0, 0, 0]", f"{execution_counts=}")


if __name__ == "__main__":
    sys.exit(main())
