# shared-cluster: 1
"""A function in a library option keeps the globals of the first `bind`.

The control assigns a new function after the change.
"""

import pandas as pd
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client


def format_table():
    return pd.Series([1 / 3]).to_string(index=False)


expected, got = [], []
with start_value_client() as client:
    run_task(client, format_table)  # Its imports would make the next bind capture options again.
    for digit_count in (1, 4):
        if IS_CONTROL or not got:
            pd.options.display.float_format = lambda value: f"{value:.{digit_count}f}"
        expected.append(call_directly(format_table))
        got.append(run_task(client, format_table))
exit_with_verdict(expected, got)
