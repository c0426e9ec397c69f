"""Counts the executions of a fan-out whose tasks starve the machine of 1,000 workers."""

import tempfile
import time
from pathlib import Path

import caravel

TASK_COUNT = 5000


@caravel.task
def append_line(path, index, cpu_s, _):
    with open(path, "a") as file:
        file.write(f"{index}\n")
    end_time = time.process_time() + cpu_s
    while time.process_time() < end_time:
        pass
    return index


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(workers=1000, slots=8) as cluster,
        cluster.connect() as client,
    ):
        for cpu_s in (0, 0.03):
            path, root = Path(directory, str(cpu_s)), caravel.task(time.sleep).bind(0.1)
            tasks = [append_line.bind(path, index, cpu_s, root) for index in range(TASK_COUNT)]
            start_time = time.monotonic()
            assert client.submit(caravel.task(sum).bind(tasks)).result() == sum(range(TASK_COUNT))
            duration_s = time.monotonic() - start_time
            time.sleep(1)
            print(f"{cpu_s=} {duration_s=:.1f} executions={len(path.read_text().split())}")
