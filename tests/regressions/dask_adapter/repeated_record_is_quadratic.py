# marks: slow
# case: record
# case: frame
"""A generator that yields one growing record, or one unchanged dataframe, again is far slower.

`record` copies the record's list at each yield. `frame` compares the whole frame for each yield.
The control returns a list.
"""

import contextlib
import sys

import dask
import numpy as np
import pandas as pd
import psutil
from _support import IS_CONTROL, describe_outcome, start_value_client

MAX_CPU_TIME_S = 8


class Track:
    def __init__(self):
        self.points = []


def iterate_tracks():
    tracks = [Track() for _ in range(3)]
    for index in range(12_000):
        tracks[index % 3].points.append(index)
        yield tracks[index % 3]


def iterate_frames():
    frame = pd.DataFrame(np.zeros((200_000, 10)))
    for _ in range(6000):
        yield frame


def read_items(iterate_items):
    return list(iterate_items()) if IS_CONTROL else iterate_items()


def count_items(items, scale):
    return sum(scale for _ in items)


def measure_cpu_time():
    """Return the seconds of this process and its cluster. Other programs' load adds none."""
    total_s = 0
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            total_s += sum(process.cpu_times()[:4])
    return total_s


items = dask.delayed(read_items)(iterate_frames if "frame" in sys.argv else iterate_tracks)
with start_value_client() as client:
    dask.delayed(len)(dask.delayed(pd.DataFrame)()).compute(scheduler=client.get)
    initial_cpu_time_s = measure_cpu_time()
    count = dask.delayed(count_items)(items, dask.delayed(int)("1"))
    outcome = describe_outcome(count.compute, scheduler=client.get)
    is_refused = "frame" not in sys.argv and "after yielding it" in str(outcome)
    assert is_refused or type(outcome) is int, outcome
    cpu_time_s = measure_cpu_time() - initial_cpu_time_s
print(f"expected at most {MAX_CPU_TIME_S} s of CPU time, got {cpu_time_s:.1f} s")
sys.exit(cpu_time_s > MAX_CPU_TIME_S)
