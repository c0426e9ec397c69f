# case: kd_tree
# case: partial
# case: default_dict
# case: default_argument
"""N445: A cached loader with an ordinary result runs for each task, if the tasks change an unrelated global."""

import collections
import functools
import sys
from pathlib import Path

import numpy as np
import scipy.spatial
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
POINTS = np.eye(3)
VISITED_INDICES = []


def get_default(value=1):
    return value


class Model:
    def __init__(self, bands=[1, 2]):  # noqa: B006
        self.bands = bands


BUILDERS = {
    "kd_tree": lambda: scipy.spatial.KDTree(POINTS),
    "partial": lambda: functools.partial(get_default, 2),
    "default_dict": lambda: collections.defaultdict(get_default),
    "default_argument": lambda: Model(),
}
build_result = BUILDERS[next((name for name in sys.argv[1:] if name in BUILDERS), "kd_tree")]


@functools.cache
def load_index():
    with open("loads.txt", "a") as file:
        file.write("x")
    return build_result()


@caravel.task
def query_index(index):
    if not IS_CONTROL:
        VISITED_INDICES.append(index)
    return type(load_index()).__name__


with start_value_client() as client:
    client.submit(query_index.map(range(10))).result(timeout=TIMEOUT_S)
    load_count = len(Path("loads.txt").read_text())
exit_with_verdict({"load_count": 1}, {"load_count": load_count})
