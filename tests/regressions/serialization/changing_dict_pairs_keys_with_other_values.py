# case: argument
# case: global
# shared-cluster: 1
"""A large dict that another thread updates reaches a task with its keys on other keys' values.

The thread keeps a window of recent tiles, and each key of `areas` always has its own value. The
client reads the keys, encodes them, and only then reads the values. The control has no such thread.
"""

import sys
import threading

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, run_task, start_value_client

WINDOW_LENGTH = 20_000
areas = {("tile", index): index for index in range(WINDOW_LENGTH)}


def count_mismatches(mapping):
    return sum(area != index for (_, index), area in mapping.items())


def count_global_mismatches():
    return count_mismatches(areas)


def advance_window(stop_event):
    index = WINDOW_LENGTH
    while not IS_CONTROL and not stop_event.wait(0.001):
        areas["tile", index] = index
        del areas["tile", index - WINDOW_LENGTH]
        index += 1


call = (count_global_mismatches,) if "global" in sys.argv else (count_mismatches, areas)
with start_value_client() as client:
    stop_event = threading.Event()
    thread = threading.Thread(target=advance_window, args=(stop_event,))
    thread.start()
    outcomes = [describe_outcome(run_task, client, *call) for _ in range(10)]
    stop_event.set()
    thread.join()
exit_with_verdict([], [item for item in outcomes if item != 0])
