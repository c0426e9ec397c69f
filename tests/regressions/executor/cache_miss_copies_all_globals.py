"""N450: Each of the first eight misses of each cached function pickles every global dataframe."""

import functools
from pathlib import Path

import pandas as pd
from _support import IS_CONTROL, append_line, count_lines, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
LOG_PATH = Path(__file__).with_suffix(".log")


class LoggedName:
    def __reduce__(self):
        append_line(LOG_PATH, "pickled")
        return LoggedName, ()


NAMES = [*(f"field-{index}" for index in range(300_000)), LoggedName()]
TABLE = pd.DataFrame({"name": pd.Series(NAMES, dtype=object)})


class Reader:
    def __init__(self):
        self.get_name = self.read_name if IS_CONTROL else functools.cache(self.read_name)

    def read_name(self, index):
        return TABLE["name"][index]


READERS = [Reader() for _ in range(10)]


@caravel.task
def count_pickles():
    initial_count = count_lines(LOG_PATH)
    for reader in READERS:
        for index in range(8):
            reader.get_name(index)
    return count_lines(LOG_PATH) - initial_count


with start_value_client() as client:
    pickle_count = client.submit(count_pickles.bind()).result(timeout=TIMEOUT_S)
assert LOG_PATH.exists()
exit_with_verdict({"pickle_count": 0}, {"pickle_count": pickle_count})
