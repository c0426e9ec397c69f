"""N450: Each of the first eight misses of each cached function pickles every global dataframe."""

import functools
import time

import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
TABLE = pd.DataFrame(
    {"name": pd.Series([f"field-{index}" for index in range(300_000)], dtype=object)}
)


class Reader:
    def __init__(self):
        self.get_name = self.read_name if IS_CONTROL else functools.cache(self.read_name)

    def read_name(self, index):
        return TABLE["name"][index]


READERS = [Reader() for _ in range(10)]


@caravel.task
def measure_lookups():
    start_time = time.process_time()
    for reader in READERS:
        for index in range(8):
            reader.get_name(index)
    return time.process_time() - start_time


with start_value_client() as client:
    cpu_time_s = client.submit(measure_lookups.bind()).result(timeout=TIMEOUT_S)
exit_with_verdict("under 3 s", "under 3 s" if cpu_time_s < 3 else f"{cpu_time_s:.1f} s")
