# known-issue: N708
# marks: slow
"""`bind` takes quadratic time for a list of an array's rows, if a global has that array's rows too.

With --control, the argument has the rows of a copy of the array.
"""

import cProfile

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
ROW_COUNT = 800
MAX_CALL_COUNT_RATIO = 6
BASE = np.ones((ROW_COUNT, 4))
ROWS = list(BASE)


@caravel.task
def sum_rows(rows):
    return float(sum(rows).sum() + ROWS[0].sum())


def count_calls(client, array):
    """Return the number of function calls that this thread makes for one run."""
    with cProfile.Profile() as profile:
        client.submit(sum_rows.bind(list(array))).result(TIMEOUT_S)
    return sum(entry.callcount for entry in profile.getstats())


def main():
    with start_value_client() as client:
        copy_count = count_calls(client, BASE.copy())
        view_count = count_calls(client, BASE.copy() if IS_CONTROL else BASE)
    print(f"{copy_count=} {view_count=}")
    is_linear = view_count < MAX_CALL_COUNT_RATIO * copy_count
    exit_with_verdict({"is_linear": True}, {"is_linear": is_linear})


if __name__ == "__main__":
    main()
