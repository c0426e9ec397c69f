"""Measure loops and fan-outs that tasks return, beside the same shapes as static graphs."""

import argparse
import statistics
import time

import numpy as np

import caravel


@caravel.task
def count_down(count, data):
    return count_down.bind(count - 1, data) if count else len(data)


@caravel.task
def return_index(index, duration_s, _=None):
    time.sleep(duration_s)
    return index


@caravel.task
def bind_fan_out(width, duration_s, root=None):
    return caravel.task(sum).bind(
        [return_index.bind(index, duration_s, root) for index in range(width)]
    )


def measure_round_s(client: caravel.Client, round_count: int, input_size: int) -> float:
    """Return the mean time of the last 100 rounds of a loop that passes one input on."""
    run = client.submit(count_down.bind(round_count, caravel.task(np.ones).bind(input_size, "u1")))
    assert run.result() == input_size
    tasks = run.list_tasks()
    return (tasks[-1].started_at - tasks[-101].started_at) / 100


def measure_static_step_s(client: caravel.Client, task_count: int) -> float:
    node = 1
    for _ in range(task_count):
        node = caravel.task(abs).bind(node)
    run = client.submit(node)
    assert run.result() == 1
    tasks = run.list_tasks()
    return (tasks[-1].started_at - tasks[-101].started_at) / 100


def measure_fan_out_s(client: caravel.Client, width: int, is_returned: bool) -> float:
    """Return the time from the root's start, so with its binds, to the start of the last leaf."""
    node = (
        bind_fan_out.bind(width, 1)
        if is_returned
        else bind_fan_out(width, 1, caravel.task(abs).bind(0))
    )
    run = client.submit(node)
    assert run.result() == sum(range(width))
    root, *leaves, _ = run.list_tasks()
    first_start_ms = 1e3 * (min(task.started_at for task in leaves) - root.started_at)
    function_ms = 1e3 * (root.finished_at - root.started_at)
    print(f"  {function_ms=:.0f}, {first_start_ms=:.0f}")
    return max(task.started_at for task in leaves) - root.started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cases = [
        (measure_static_step_s, 200),
        (measure_round_s, 200, 1),
        (measure_round_s, 3000, 1),
        (measure_round_s, 200, 10**6),
        (measure_round_s, 100, 60 * 10**6),
        (measure_fan_out_s, 5 * options.workers, False),
        (measure_fan_out_s, 5 * options.workers, True),
    ]
    with (
        caravel.LocalCluster(workers=options.workers, slots=8, memory_limit=2**28) as cluster,
        cluster.connect() as client,
    ):
        for measure, *arguments in cases:
            first_ms, *times_ms = (
                1e3 * measure(client, *arguments) for _ in range(options.repeats + 1)
            )
            print(
                f"{measure.__name__}{tuple(arguments)}: {statistics.median(times_ms):.1f} ms "
                f"({min(times_ms):.1f} to {max(times_ms):.1f}), first {first_ms:.1f} ms",
                flush=True,
            )


if __name__ == "__main__":
    main()
