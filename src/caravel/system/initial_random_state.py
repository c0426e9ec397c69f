"""The state of `random` when the package is imported, which shows a later `random.seed`."""

import random

INITIAL_RANDOM_STATE = random.getstate()
