# marks: slow
"""After one worker restart, nearly all wide joins of 16 runs fail to start (P1, DUR1, WRK1).

Each join has 6,000 checkpoints of 4 kB, which its spec carries inline. The leader writes all the
specs to the worker at once, exceeds its limit on unsent data, closes the connection, and repeats that.
With --control there are 8 runs, so the specs stay below that limit.
"""

import os
import tempfile
import time
from pathlib import Path

from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, wait_until

import caravel

RUN_COUNT = 8 if IS_CONTROL else 16
INPUT_COUNT = 5999
OUTPUT_SIZE = 4000


@caravel.task(checkpoint=True)
def compute_histogram(index):
    return index.to_bytes(4, "big") * (OUTPUT_SIZE // 4)


@caravel.task
def merge_histograms(histograms, run_index, directory):
    Path(directory, f"started-{run_index}").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.05)
    return sum(map(len, histograms))


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(workers=1, slots=20, shards=1, memory_limit=2048 * MIB) as cluster,
        cluster.connect() as client,
    ):
        runs = []
        for run_index in range(RUN_COUNT):
            histograms = compute_histogram.map(range(INPUT_COUNT))
            runs.append(client.submit(merge_histograms.bind(histograms, run_index, directory)))
            wait_until(lambda: len(os.listdir(directory)) == len(runs))
        cluster.restart_node("worker-0")  # SIGKILL, then a new process.
        Path(directory, "gate").touch()
        deadline, completed_count = time.monotonic() + HANG_TIMEOUT_S, 0
        for run in runs:
            try:
                result = run.result(timeout=max(deadline - time.monotonic(), 1))
            except (caravel.RunTimeoutError, caravel.ClusterUnavailableError):
                continue
            except caravel.RunFailedError as error:
                print(str(error)[:200])
                continue
            completed_count += result == INPUT_COUNT * OUTPUT_SIZE
        log_text = "".join(path.read_text() for path in Path(cluster.directory, "logs").iterdir())
        print(
            "connections closed at max_write_buffer_size:", log_text.count("max_write_buffer_size")
        )
    exit_with_verdict(f"{RUN_COUNT} runs completed", f"{completed_count} runs completed")


if __name__ == "__main__":
    main()
