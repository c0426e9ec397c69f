# case: slices
# case: negative_index
# case: object_arrays known-issue: N93
# marks: slow
"""Two tasks take one generator from items of a list, and draw equal numbers without an error.

With --control, the items of every case are the generator itself, at two indices.
"""

import random
import sys

import numpy as np
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


@caravel.task(retries=0)
def create_items(case):
    if case in ("slices", "negative_index"):
        return np.random.default_rng(0).spawn(3)
    generator = random.Random(0)
    return [np.array([generator]) if case == "object_arrays" else generator for _ in range(2)]


@caravel.task(retries=0)
def draw_numbers(item):
    items = item if isinstance(item, list | np.ndarray) else [item]
    return [value.random() for value in items]


KEYS = {
    "slices": (slice(0, 2), slice(1, 3)),
    "negative_index": (2, -1),
    "object_arrays": (0, 1),
}

if __name__ == "__main__":
    wrong_cases = []
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        for case in [item for item in sys.argv[1:] if item in KEYS] or KEYS:
            node = create_items.bind("control" if IS_CONTROL else case)
            nodes = [draw_numbers.bind(node[key]) for key in ((0, 1) if IS_CONTROL else KEYS[case])]
            try:
                first, second = client.submit(nodes).result(timeout=60)
                wrong_cases += [case] if set(first) & set(second) else []
            except caravel.RunFailedError as error:
                assert isinstance(error.__cause__, caravel.SharedGeneratorError), error
    exit_with_verdict("distinct numbers or a refusal", f"equal in {wrong_cases}", not wrong_cases)
