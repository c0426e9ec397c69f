"""Logs each interval in which a replica's event loop ran no timer, with samples of the stacks.

Put this directory on PYTHONPATH, and set STALL_LOG to a path. An interval counts with the CPU time
of the loop's thread and of sliced calls, so that other processes on its core do not add to it.
"""

import asyncio
import collections
import os
import sys
import threading
import time
import traceback

MIN_STALL_S = 0.04
INTERVAL_S = 0.005


def start_probe():
    loop, stacks, tick_time = asyncio.get_running_loop(), collections.Counter(), time.monotonic()
    run_queue_file = open(f"/proc/self/task/{threading.get_native_id()}/schedstat")  # noqa: SIM115

    def read_run_queue_s():
        return int(os.pread(run_queue_file.fileno(), 100, 0).split()[1]) / 1e9

    def handle_tick(previous_cpu_s, previous_queue_s):
        nonlocal tick_time
        wall_s, tick_time = time.monotonic() - tick_time, time.monotonic()
        cpu_s, queue_s = time.process_time(), read_run_queue_s()
        stall_s = min(cpu_s - previous_cpu_s, wall_s - (queue_s - previous_queue_s))
        if stall_s > MIN_STALL_S:
            with open(os.environ["STALL_LOG"], "a") as file:
                print(
                    f"{time.time():.1f} {os.getpid()} {stall_s:.3f} {wall_s=:.3f}",
                    stacks.most_common(3),
                    file=file,
                )
        stacks.clear()
        loop.call_later(INTERVAL_S, handle_tick, cpu_s, queue_s)

    def sample_stacks():
        while not time.sleep(0.01):
            if time.monotonic() - tick_time > 0.025:
                for frame in sys._current_frames().values():
                    entries = [
                        x
                        for x in traceback.StackSummary.extract(
                            traceback.walk_stack(frame), lookup_lines=False
                        )
                        if "caravel/" in x.filename
                    ]
                    if entries and entries[0].name not in (
                        "_write_batches",
                        "_resume_thread",
                        "_wait_for_slice",
                    ):
                        stacks["<".join(f"{x.name}:{x.lineno}" for x in entries[:4])] += 1
                frame = None

    handle_tick(time.process_time(), read_run_queue_s())
    threading.Thread(target=sample_stacks, daemon=True).start()


if "STALL_LOG" in os.environ:
    from caravel.system import heap_trimming

    def trim_heap_periodically(original=heap_trimming.trim_heap_periodically):
        if "store" in sys._getframe(1).f_code.co_filename:
            start_probe()
        original()

    heap_trimming.trim_heap_periodically = trim_heap_periodically
