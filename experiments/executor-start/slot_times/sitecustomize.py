"""Workers append to the file `$SLOT_TIMES` how each task has spent the time in its slot.

Put this directory on PYTHONPATH. To summarize the file, run this one with its path.
"""

import os
import sys
import time

PHASES = "executor", "load", "reply"


def install_hooks():
    from caravel.worker.execution.executor_pool import ExecutorPool
    from caravel.worker.execution.task_runner import TaskRunner

    descriptor = os.open(os.environ["SLOT_TIMES"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    start_execution, handle_success = (
        ExecutorPool._start_execution,
        TaskRunner.handle_execution_success,
    )
    starts = {}

    def record_start(pool, executor, execution):
        kind = "cached" if execution.function_key in executor.cached_functions else "new_function"
        if not executor.cached_functions:
            kind = "prepared" if executor.loading_run_id or executor.was_idle else "started"
            kind += "_with_code" * executor.has_first_function
        starts[id(execution)] = time.monotonic(), kind
        start_execution(pool, executor, execution)

    def take_idle_executor(supply, execution):
        if executor := take_executor(supply, execution):
            executor.was_idle = True
        return executor

    def record_success(runner, execution, reply, log_text):
        if start := starts.pop(id(execution), None):
            sent_at, kind = start
            started_at = reply.started_at - time.time() + time.monotonic()
            reply_s = time.monotonic() - started_at - reply.duration_s
            row = sent_at, kind, sent_at - execution.submitted_at, started_at - sent_at, reply_s
            os.write(descriptor, (" ".join(map(str, row)) + "\n").encode())
        handle_success(runner, execution, reply, log_text)

    from caravel.worker.execution.executor_supply import ExecutorConnection, ExecutorSupply

    ExecutorConnection.was_idle = False
    take_executor = ExecutorSupply.take_idle_executor
    ExecutorSupply.take_idle_executor = take_idle_executor
    ExecutorPool._start_execution = record_start
    TaskRunner.handle_execution_success = record_success


def print_summary(path):
    import numpy as np

    with open(path) as file:
        rows = sorted((float(row[0]), row[1], *map(float, row[2:])) for row in map(str.split, file))
    groups = {}
    for sent_at, kind, *durations_s in rows:
        for name in ("first 5 s",) if sent_at < rows[0][0] + 5 else (kind, "all later"):
            groups.setdefault(name, []).append(durations_s)
    print("ms: mean/p50/p99")
    for name, group in sorted(groups.items()):
        cells = [
            f"{phase} {column.mean():.1f}/{np.median(column):.1f}/{np.percentile(column, 99):.0f}"
            for phase, column in zip(PHASES, 1e3 * np.array(group).T, strict=True)
        ]
        print(f"{name:20} {len(group):6}", *cells, sep="  ")


if __name__ == "__main__":
    print_summary(sys.argv[1])
elif "SLOT_TIMES" in os.environ and "caravel.executor.templates" not in sys.orig_argv:
    install_hooks()
