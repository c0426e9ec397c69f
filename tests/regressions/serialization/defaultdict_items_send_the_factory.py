# shared-cluster: 1
"""The `items()` of a `defaultdict` are pickled with its factory, and all that the factory holds.

0.4.0 sent only the items. The control returns a list of them.
"""

import collections
import sqlite3

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


def sum_areas():
    connection = sqlite3.connect(":memory:")
    totals = collections.defaultdict(lambda: connection.execute("SELECT 0").fetchone()[0])
    for crop, area in [("wheat", 3), ("rice", 2), ("wheat", 4)]:
        totals[crop] += area
    return list(totals.items()) if IS_CONTROL else totals.items()


expected = call_directly(lambda: list(sum_areas()))
with start_value_client() as client:
    got = run_task(client, sum_areas)
exit_with_verdict(expected, got if isinstance(got, str) else list(got))
