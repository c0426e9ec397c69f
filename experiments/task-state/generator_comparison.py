"""Rejected: detects a seed by one draw per task, which is slow with cold caches."""

import os
import random
import sys
from typing import Any

_SEED_SIZE = 32


class GlobalGenerators:
    """Detects any use of a generator by comparing one draw with that of a private copy."""

    def __init__(self) -> None:
        self._numpy_random: Any = sys.modules.get("numpy.random")
        self._draw_python = random.random
        self._draw_numpy = self._numpy_random and self._numpy_random.random_sample
        # Both are MT19937 and convert its output alike.
        self._python_copy, self._numpy_copy = random.Random(0), random.Random(0)

    def reseed_if_used(self) -> None:
        if self._draw_python() != self._python_copy.random():
            self._reseed_python()
        if self._draw_numpy and self._draw_numpy() != self._numpy_copy.random():
            self.reseed_numpy()

    def reseed_numpy(self) -> None:
        """Call this after a fork: unlike `random`, NumPy does not reseed there."""
        if self._numpy_random is None:
            return
        self._numpy_copy.seed(_generate_seed())
        _, words, _ = self._numpy_copy.getstate()
        # NumPy's `seed()` would touch, and so copy, 0.3 MiB of shared pages.
        state = "MT19937", words[:-1], words[-1]
        try:
            self._numpy_random.set_state(state)
        except ValueError:  # A task has installed another bit generator.
            self._numpy_random.set_bit_generator(self._numpy_random.MT19937())
            self._numpy_random.set_state(state)

    def _reseed_python(self) -> None:
        seed = _generate_seed()
        random.seed(seed)
        self._python_copy.seed(seed)


def _generate_seed() -> int:
    return int.from_bytes(os.urandom(_SEED_SIZE))
