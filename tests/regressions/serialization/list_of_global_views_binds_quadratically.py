# known-issue: N708
# marks: slow intermittent
"""`bind` takes quadratic time for a list of an array's rows, if a global has that array's rows too.

With --control, the argument has the rows of a copy of the array.
"""

import time

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
ROW_COUNT = 800
MAX_CPU_TIME_RATIO = 6
BASE = np.ones((ROW_COUNT, 4))
ROWS = list(BASE)


@caravel.task
def sum_rows(rows):
    return float(sum(rows).sum() + ROWS[0].sum())


def measure_run(client, array):
    """Return the client's CPU time in seconds."""
    start_time = time.process_time()
    client.submit(sum_rows.bind(list(array))).result(TIMEOUT_S)
    return time.process_time() - start_time


def main():
    with start_value_client() as client:
        copy_time = measure_run(client, BASE.copy())
        view_time = measure_run(client, BASE.copy() if IS_CONTROL else BASE)
    print(f"{copy_time=:.2f} {view_time=:.2f}")
    is_linear = view_time < MAX_CPU_TIME_RATIO * copy_time
    exit_with_verdict({"is_linear": True}, {"is_linear": is_linear})


if __name__ == "__main__":
    main()
