# shared-cluster: 2
"""A dataframe is refused for an underscored attribute that pandas omits from its pickle.

The control has no such attribute.
"""

import threading

import pandas as pd
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class FieldTable(pd.DataFrame):
    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        if not IS_CONTROL:
            self._lock = threading.Lock()


def sum_areas(table):
    return int(table["area"].sum())


table = FieldTable({"area": [1, 2]})
with start_value_cluster() as cluster, cluster.connect() as client:
    got = describe_outcome(
        lambda: client.submit(caravel.task(sum_areas).bind(table)).result(TIMEOUT_S)
    )
exit_with_verdict(sum_areas(table), got)
