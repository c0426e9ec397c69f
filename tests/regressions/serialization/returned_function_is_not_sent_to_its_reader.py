# shared-cluster: 2
"""A reader cannot load a local module's function that its producer also calls by name (VAL1).

With --control the producer only takes it from the table.
"""

from _calibrations import select_calibration, select_checked_calibration
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def calibrate(function, value):
    return function(value)


if __name__ == "__main__":
    select = caravel.task(select_calibration if IS_CONTROL else select_checked_calibration)
    node = calibrate.bind(select.bind("double"), 3)
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(calibrate(select("double"), 3), got)
