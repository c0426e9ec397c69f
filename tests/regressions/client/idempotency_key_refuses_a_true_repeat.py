# known-issue: N146
"""A repeat of the very same submission raises `IdempotencyKeyError` (DUR7, DUR8).

The argument is a SciPy k-d tree. With --control it is the array of its points.
"""

import numpy as np
import scipy.spatial
from _support import IS_CONTROL, describe_outcome, exit_with_comparison, start_cluster

import caravel


@caravel.task
def get_type_name(value):
    return type(value).__name__


if __name__ == "__main__":
    points = np.arange(2000.0).reshape(-1, 2)
    node = get_type_name.bind(points if IS_CONTROL else scipy.spatial.KDTree(points))
    with start_cluster() as cluster, cluster.connect() as client:
        client.submit(node, idempotency_key="stations")
        got = [
            describe_outcome(lambda: client.submit(node, idempotency_key="stations").is_repeat)
            for _ in range(3)
        ]
    exit_with_comparison([True] * 3, [item if item is True else item[:19] for item in got])
