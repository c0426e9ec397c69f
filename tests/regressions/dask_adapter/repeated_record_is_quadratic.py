# marks: slow
# case: record
# case: frame
"""A generator that yields one growing record, or one unchanged dataframe, again is far slower.

`record` copies the record's list at each yield. `frame` compares the whole frame for each yield.
The control returns a list.
"""

import sys
import time

import dask
import numpy as np
import pandas as pd
from _support import IS_CONTROL, start_value_client

MAX_DURATION_S = 8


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


items = dask.delayed(read_items)(iterate_frames if "frame" in sys.argv else iterate_tracks)
with start_value_client() as client:
    dask.delayed(len)(dask.delayed(pd.DataFrame)()).compute(scheduler=client.get)
    start_time = time.monotonic()
    dask.delayed(count_items)(items, dask.delayed(int)("1")).compute(scheduler=client.get)
    duration_s = time.monotonic() - start_time
print(f"expected at most {MAX_DURATION_S} s, got {duration_s:.1f} s")
sys.exit(duration_s > MAX_DURATION_S)
