# marks: slow
"""Tasks that replace one file with `write_atomically` revoke each other's commits again and again.

The control gives each task an existing file of its own.
"""

import pathlib
import sys
import time
from unittest import mock

from _support import IS_CONTROL, start_value_client

import caravel

TIMEOUT_S = 120
TASK_COUNT = 200
MAX_CONFIRMATION_COUNT = 3 * TASK_COUNT


@caravel.task
def write_progress(index):
    """Return the number of requests to the store."""
    hooks = sys.modules["caravel.task_io.task_hooks"].task_hooks
    with (
        mock.patch.object(hooks, "confirm_run", wraps=hooks.confirm_run) as confirm_run,
        caravel.write_atomically(f"progress-{index if IS_CONTROL else 0}") as path,
    ):
        path.write_text(str(index))
    return confirm_run.call_count


with start_value_client(worker_count=3, slot_count=8) as client:
    for index in range(TASK_COUNT):
        pathlib.Path(f"progress-{index}").touch()
    start_time = time.monotonic()
    count = sum(client.submit(write_progress.map(range(TASK_COUNT))).result(timeout=TIMEOUT_S))
    duration_s = time.monotonic() - start_time
print(f"expected at most {MAX_CONFIRMATION_COUNT} confirmations, got {count} in {duration_s:.1f} s")
sys.exit(count > MAX_CONFIRMATION_COUNT)
