"""Keeps the seed of an import in a run from before 0.3.0 from reaching its tasks."""

import random
import sys
from typing import Any


def swap_generator_states(states: list[Any] | None) -> list[Any]:
    """Return the states of the global generators, and then assign `states` unless it is None."""
    accessors: list[Any] = [(random.getstate, random.setstate)]
    if numpy_random := sys.modules.get("numpy.random"):
        accessors.append((numpy_random.get_state, numpy_random.set_state))
    previous_states = [get_state() for get_state, _ in accessors]
    for (_, set_state), state in zip(accessors, states or (), strict=False):
        set_state(state)
    return previous_states
