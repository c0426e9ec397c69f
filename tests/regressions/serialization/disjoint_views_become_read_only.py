# shared-cluster: 2
"""More than 128 disjoint chips of one array become read-only in an output (VAL1, VAL10, VAL11).

No two chips share an item. With --control there are 128.
"""

import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
CHIP_COUNT = 128 if IS_CONTROL else 129


@caravel.task
def cut_chips(chip_count):
    scene = np.ones((2000, 2000))
    return [scene[row : row + 8, row * 10 : row * 10 + 8] for row in range(chip_count)]


@caravel.task(retries=0)
def scale_chips(chips):
    for chip in chips:
        chip *= 2
    return float(sum(chip.sum() for chip in chips))


if __name__ == "__main__":
    node = scale_chips.bind(cut_chips.bind(CHIP_COUNT))
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(scale_chips(cut_chips(CHIP_COUNT)), got)
