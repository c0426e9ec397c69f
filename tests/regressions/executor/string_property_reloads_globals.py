# marks: slow
# case: loads
# case: results
"""A cached loader that reads a `str` cached property of a global makes each task repeat work.

In the case `loads`, each task loads all the function's globals again. In the case `results`, each
task computes the cached results beyond 1,024 again. The control has a plain property.
"""

import functools
import os
import sys

from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TASK_COUNT = 12
KEY_COUNT = 2000 if "results" in sys.argv else 1


def record_event(path):
    with open(path, "a") as file:
        file.write("x")


class Settings:
    @(property if IS_CONTROL else functools.cached_property)
    def root(self):
        return "tiles"


class Table:
    """Stands for a large global, whose load is slow."""

    def __init__(self):
        self.factor = 2

    def __setstate__(self, state):
        vars(self).update(state)
        record_event(state["log_path"])


SETTINGS, TABLE = Settings(), Table()


@functools.cache
def open_catalog(index):
    record_event("results")
    return SETTINGS, f"{SETTINGS.root}/{index}"


@caravel.task
def count_characters(_index):
    return TABLE.factor * sum(len(open_catalog(index)[1]) for index in range(KEY_COUNT))


with start_value_client() as client:
    TABLE.log_path = os.path.abspath("loads")
    client.submit(count_characters.map(range(TASK_COUNT))).result(timeout=120)
    count = os.path.getsize("results" if KEY_COUNT > 1 else "loads")
limit = 2 * KEY_COUNT
exit_with_verdict(f"at most {limit}", f"at most {limit}" if count <= limit else count)
