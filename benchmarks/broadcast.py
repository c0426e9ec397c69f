"""Compare the time until many workers have one large output with the time of one transfer.

It needs an idle cluster with one worker of one slot per machine, and about 1.5 machines per reader.
With fewer, some readers wait for a slot, and the printed copy count is below the reader count.
"""

import argparse
import json
import time

import caravel
from benchmarks.workloads import functions

create_array = caravel.task(functions.create_array)


@caravel.task
def read_array(array, duration_s: float) -> int:
    time.sleep(duration_s)  # Occupies the slot, so that every reader runs on another worker.
    return functions.sum_ends(array)


def measure_broadcast(
    client: caravel.Client, size: int, reader_count: int, duration_s: float
) -> tuple[float, int]:
    """Return the seconds from the producer's end to the last reader's start, and the copy count."""
    array = create_array.bind(size, 1)
    # The additional reader runs on the producer's worker.
    run = client.submit([read_array.bind(array, duration_s) for _ in range(reader_count + 1)])
    if (results := set(run.result())) != {2}:
        raise AssertionError(f"{results=} differ from the expected value 2")
    producer, *readers = sorted(run.list_tasks(), key=lambda task: len(task.inputs))
    remote_workers = {reader.worker for reader in readers} - {producer.worker}
    return max(reader.started_at for reader in readers) - producer.finished_at, len(remote_workers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="cluster file")
    parser.add_argument("--readers", type=int, default=64)
    parser.add_argument("--size", type=int, default=60_000_000, help="bytes")
    parser.add_argument("--task-duration", type=float, default=10, help="seconds per reader")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with caravel.connect(options.cluster) as client:
        for reader_count in [1, options.readers] * options.repeats:
            duration_s, copy_count = measure_broadcast(
                client, options.size, reader_count, options.task_duration
            )
            result = {"readers": reader_count, "copies": copy_count, "s": round(duration_s, 3)}
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
