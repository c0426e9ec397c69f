"""N451: A cached function that returns a frame derived from a global dataframe runs for each task, though no task changes anything."""

import functools
from pathlib import Path

import pandas as pd
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
FIELDS = pd.DataFrame({"area": [1, 2], "crop": [3, 3]})


@functools.cache
def select_large_fields():
    with open("loads.txt", "a") as file:
        file.write("x")
    fields = FIELDS[FIELDS.area > 1]
    return fields.to_dict() if IS_CONTROL else fields


@caravel.task
def count_fields(index):
    return len(select_large_fields())


with start_value_client() as client:
    client.submit(count_fields.map(range(10))).result(timeout=TIMEOUT_S)
    load_count = len(Path("loads.txt").read_text())
exit_with_verdict({"load_count": 1}, {"load_count": load_count})
