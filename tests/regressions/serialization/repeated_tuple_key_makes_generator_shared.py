# marks: slow
# case: tuple
# case: date
# case: enum
# case: numpy
# shared-cluster: 1
"""A task's own generator counts as shared if one item is taken twice by a key such as a tuple.

`plans[key]["generator"]` and `plans[key]["name"]` create two nodes for `plans[key]`, since only
`str` and integer keys share one. The control has `str` keys.
"""

import datetime
import enum
import sys

import numpy as np
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

import caravel


@caravel.task
def create_plans(keys):
    return {
        key: {"generator": np.random.default_rng(seed), "name": f"tile {seed}"}
        for seed, key in enumerate(keys)
    }


@caravel.task(retries=0)
def simulate_rain(generator, name):
    return name, int(generator.integers(1000))


keys = [datetime.date(2026, 1, x + 1) if "date" in sys.argv else (x, 0) for x in range(2)]
if "enum" in sys.argv:
    keys = list(enum.StrEnum("Band", ["red", "nir"]))
elif "numpy" in sys.argv:
    keys = list(np.unique(["red", "nir"]))
keys = list(map(str, keys)) if IS_CONTROL else keys
with start_value_client() as client:
    plans = create_plans.bind(keys)
    nodes = [simulate_rain.bind(plans[key]["generator"], plans[key]["name"]) for key in keys]
    got = describe_outcome(client.submit(nodes).result, 120)
expected = [(f"tile {seed}", int(np.random.default_rng(seed).integers(1000))) for seed in range(2)]
exit_with_verdict(expected, got)
