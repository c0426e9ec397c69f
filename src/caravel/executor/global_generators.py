"""Keeps a seed of `random` or `numpy.random` from reaching later tasks.

Otherwise tasks that set no seed would draw the same numbers in every executor.
"""

import contextlib
import ctypes
import os
import random
import sys
from collections.abc import Iterator
from typing import Any

from caravel.executor.call_tracking import CallTracker

_MT19937_WORD_COUNT = 624
_SEEDING_FUNCTION_NAMES = ("seed", "setstate")
_NUMPY_SEEDING_FUNCTION_NAMES = ("seed", "set_state", "set_bit_generator")


class SeedTracker(CallTracker):
    def __init__(self) -> None:
        super().__init__()
        # The methods of NumPy's generator object cannot be wrapped, so its state is compared.
        self._bit_generator: Any = None  # Owns the memory of `_state_word`.
        self._state_word = ctypes.c_uint64()
        self._reseeded_word = 0
        self._unseeded_generators: list[random.Random] = []

    def needs_reseed(self) -> bool:
        if self._bit_generator is None:
            return self.was_called or "numpy.random" in sys.modules
        return self.was_called or self._state_word.value != self._reseeded_word

    def track_seeds(self) -> None:
        self.track_functions("random", _SEEDING_FUNCTION_NAMES)
        # A script's `from random import seed` is pickled as an attribute of the generator.
        self.track_methods(random.random.__self__, _SEEDING_FUNCTION_NAMES)  # type: ignore[attr-defined]
        self._reseed_numpy()  # Creates NumPy's ctypes interface once, before any fork.

    @contextlib.contextmanager
    def record_unseeded_generators(self) -> Iterator[None]:
        """Find the `random.Random()` objects that an import creates, as that of Faker does."""
        seed_generator = random.Random.seed

        def record_seed(generator: random.Random, a: Any = None, version: int = 2) -> None:
            if a is None and random.Random.seed is record_seed:
                self._unseeded_generators.append(generator)
            elif generator in self._unseeded_generators:
                self._unseeded_generators.remove(generator)
            seed_generator(generator, a, version)

        random.Random.seed = record_seed  # type: ignore[method-assign,assignment]
        try:
            yield
        finally:
            random.Random.seed = seed_generator  # type: ignore[method-assign]

    def reseed_after_fork(self) -> None:
        """Of the generators that a template has, only that of `random` reseeds itself."""
        self._reseed_numpy()
        for generator in self._unseeded_generators:
            generator.seed()
        if torch := sys.modules.get("torch"):
            torch.default_generator.seed()

    def reseed_generators(self) -> None:
        random.seed(int.from_bytes(os.urandom(32)))
        self._reseed_numpy()

    def _reseed_numpy(self) -> None:
        if numpy_random := sys.modules.get("numpy.random"):
            if self._bit_generator is None:
                for module_name in ("numpy.random", "numpy.random.mtrand"):
                    self.track_functions(module_name, _NUMPY_SEEDING_FUNCTION_NAMES)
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
