# marks: slow
"""While the blobs of a large deleted run are removed, no other run can save an output.

A run with 80,000 stored outputs is deleted. Another user meanwhile submits one-task runs with an
output of 100 kB, which take well under a second. There is no fault, so each must end within the
10 s of the documented time bound. `--control` deletes a run with 25,000 outputs, fewer than the
ledger's 32,768 tombstones.
"""

import os
import tempfile
import time

from _support import IS_CONTROL, exit_with_verdict, log_message

import caravel

OUTPUT_COUNT = 25_000 if IS_CONTROL else 80_000
MAX_DURATION_S = 10
OBSERVATION_DURATION_S = 50


@caravel.task
def generate_bytes(index, size):
    return os.urandom(size)


def measure_run_duration(client):
    start_time = time.monotonic()
    assert len(client.submit(generate_bytes.bind(0, 100_000)).result(120)) == 100_000
    return time.monotonic() - start_time


def main():
    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(2, 8, directory=f"{parent}/cluster", memory_limit=2**30) as cluster,
        cluster.connect() as client,
        cluster.connect("analyst") as other_client,
    ):
        run = client.submit(generate_bytes.map(range(OUTPUT_COUNT), size=4200))
        assert run.wait(120) == "completed"
        time.sleep(2)
        durations_s = [measure_run_duration(other_client) for _ in range(3)]
        log_message(f"before the deletion, the slowest run takes {max(durations_s):.2f} s")
        run.delete()
        deadline = time.monotonic() + OBSERVATION_DURATION_S
        while time.monotonic() < deadline and max(durations_s) <= MAX_DURATION_S:
            durations_s.append(measure_run_duration(other_client))
            time.sleep(0.2)
    exit_with_verdict(
        f"each one-task run ends within {MAX_DURATION_S} s",
        f"the slowest of {len(durations_s)} took {max(durations_s):.1f} s",
        max(durations_s) <= MAX_DURATION_S,
    )


if __name__ == "__main__":
    main()
