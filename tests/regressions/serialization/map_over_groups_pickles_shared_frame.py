# marks: slow
# shared-cluster: 1
"""`map` over the groups of a dataframe with list cells pickles the shared frame for each call.

The control passes the frame in the same way, but its groups hold none of the frame's lists.
"""

import cProfile
import pstats

import pandas as pd
from _support import IS_CONTROL, start_value_client

import caravel

ROW_COUNT = 20_000
MAX_RATIO = 5


@caravel.task
def compute_share(group, fields):
    return len(group) / len(fields)


def create_frame():
    return pd.DataFrame({"id": range(ROW_COUNT), "tags": [[x, "wheat"] for x in range(ROW_COUNT)]})


def measure_map(source):
    groups = [group for _, group in source.groupby(source.id // 100)]
    with cProfile.Profile() as profile:
        nodes = compute_share.map(groups, fields=fields)
    assert client.submit(nodes).result(timeout=120) == [100 / ROW_COUNT] * len(groups)
    return pstats.Stats(profile).total_calls


fields = create_frame()
with start_value_client() as client:
    baseline = measure_map(create_frame())
    call_count = measure_map(create_frame() if IS_CONTROL else fields)
print(f"expected at most {MAX_RATIO} times {baseline} function calls for map, got {call_count}")
raise SystemExit(call_count > MAX_RATIO * baseline)
