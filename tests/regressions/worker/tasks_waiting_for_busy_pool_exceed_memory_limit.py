# marks: slow
# case: --plain
# case: --nested
"""Tasks that wait for a run in another, busy pool release their `memory` and slot (WRK23).

They block nothing that they wait for. Each release starts the next one, so all tasks of the run
execute at once on one slot, and each reserves 3/4 of the memory limit. 0.4.0 runs one at a time.
--nested: a task in a third pool submits those tasks.
--control: the other pool is idle.
"""

import sys
import time

from _nodes import run_cli
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    MIB,
    append_line,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

TASK_COUNT = 3
MEMORY_LIMIT = 256 * MIB


@caravel.task(preemptible=False)
def train_model(directory):
    (directory / "is_training").touch()
    wait_until((directory / "released").exists, 300)


@caravel.task
def classify_tile(index):
    return index


@caravel.task(memory=MEMORY_LIMIT * 3 // 4)
def process_region(user_file, directory, index):
    append_line(directory / "events", 1)
    with caravel.connect(user_file) as client:
        result = client.submit(classify_tile.bind(index), pool="gpu").result()
    append_line(directory / "events", -1)
    return result


@caravel.task
def process_regions(user_file, directory):
    with caravel.connect(user_file) as client:
        nodes = [process_region.bind(user_file, directory, i) for i in range(TASK_COUNT)]
        return client.submit(nodes, pool="default").result()


def count_concurrent_tasks(directory):
    path = directory / "events"
    changes = list(map(int, path.read_text().split())) if path.exists() else []
    return max(sum(changes[:end]) for end in range(len(changes) + 1))


def main():
    with start_cluster_with_client(workers=1, slots=1, memory_limit=MEMORY_LIMIT) as (
        cluster,
        client,
        path,
    ):
        cluster.add_worker(pool="gpu", slots=1)
        run_cli(cluster, "user", "issue", "ada", f"--output={path / 'ada.toml'}").check_returncode()
        if not IS_CONTROL:
            client.submit(train_model.bind(path), pool="gpu")
            wait_until((path / "is_training").exists)
        nodes = [process_region.bind(f"{path}/ada.toml", path, i) for i in range(TASK_COUNT)]
        if "--nested" in sys.argv:
            cluster.add_worker(pool="drivers", slots=1)
            run = client.submit(process_regions.bind(f"{path}/ada.toml", path), pool="drivers")
        else:
            run = client.submit(nodes)
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline and not run.get_status().is_final:
            if count_concurrent_tasks(path) == TASK_COUNT:
                break
            time.sleep(0.2)
        (path / "released").touch()
        assert run.result(timeout=HANG_TIMEOUT_S) == list(range(TASK_COUNT))
        return report_outcome(
            "concurrent_count=1", f"concurrent_count={count_concurrent_tasks(path)}"
        )


if __name__ == "__main__":
    sys.exit(main())
