"""Keeps a seed of `random` or `numpy.random` from reaching later tasks.

Otherwise tasks that set no seed would draw the same numbers in every executor.
"""

import ctypes
import os
import random
import sys
from typing import Any

from caravel.executor.call_tracking import CallTracker

_MT19937_WORD_COUNT = 624
_SEEDING_FUNCTION_NAMES = {
    "random": ("seed", "setstate"),
    "numpy.random": ("seed", "set_state", "set_bit_generator"),
    "numpy.random.mtrand": ("seed", "set_state", "set_bit_generator"),
}


class SeedTracker(CallTracker):
    def __init__(self) -> None:
        super().__init__()
        # The methods of NumPy's generator object cannot be wrapped, so its state is compared.
        self._bit_generator: Any = None  # Owns the memory of `_state_word`.
        self._state_word = ctypes.c_uint64()
        self._reseeded_word = 0

    def needs_reseed(self) -> bool:
        return self.was_called or self._state_word.value != self._reseeded_word

    def track_seeds(self) -> None:
        for module_name, names in _SEEDING_FUNCTION_NAMES.items():
            self.track_functions(module_name, names)
        # A script's `from random import seed` is pickled as an attribute of the generator.
        self.track_methods(random.random.__self__, ("seed", "setstate"))  # type: ignore[attr-defined]
        self.reseed_numpy()  # Creates NumPy's ctypes interface once, before any fork.

    def reseed_generators(self) -> None:
        random.seed(int.from_bytes(os.urandom(32)))
        self.reseed_numpy()

    def reseed_numpy(self) -> None:
        """Call this after a fork, in which only `random` reseeds itself."""
        if numpy_random := sys.modules.get("numpy.random"):
            # NumPy's `seed()` would touch, and so copy, 0.3 MiB of shared pages.
            key = memoryview(os.urandom(4 * _MT19937_WORD_COUNT)).cast("I")
            try:
                numpy_random.set_state(("MT19937", key, _MT19937_WORD_COUNT))
            except ValueError:  # A task has installed another type of bit generator.
                numpy_random.set_bit_generator(numpy_random.MT19937())
            self._bit_generator = numpy_random.get_bit_generator()
            state_address = self._bit_generator.ctypes.state_address
            self._state_word = ctypes.c_uint64.from_address(state_address)
            self._reseeded_word = self._state_word.value
        self.was_called = False


seed_tracker = SeedTracker()


def swap_generator_states(states: list[Any] | None) -> list[Any]:
    """Return the states of the global generators, and then assign `states` unless it is None."""
    accessors: list[Any] = [(random.getstate, random.setstate)]
    if numpy_random := sys.modules.get("numpy.random"):
        accessors.append((numpy_random.get_state, numpy_random.set_state))
    previous_states = [get_state() for get_state, _ in accessors]
    for (_, set_state), state in zip(accessors, states or (), strict=False):
        set_state(state)
    return previous_states
