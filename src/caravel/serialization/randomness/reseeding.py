"""Finds the global generators that a program has seeded since it submitted a run.

Two runs have other seeds also if nobody has chosen them, and `reuse` then keeps the earlier draws.
"""

import random
import sys
from collections import OrderedDict
from typing import Any

from caravel.serialization.adapters.registry import SEEDED_MODULE_NAME, get_adapter
from caravel.serialization.randomness.twister_seeds import has_chosen_seed
from caravel.system.initial_random_state import INITIAL_RANDOM_STATE

_TWISTER_WORD_COUNT = 624
# A generator that has advanced further, by about 300,000 floats, counts as seeded.
_MAX_TWIST_COUNT = 1024
_MAX_RECORDED_PLAN_COUNT = 256

_States = tuple[Any, Any, Any, bool]
"""The states of `random` and NumPy, the third seed or None, and whether NumPy was ever seeded."""
_INITIAL_STATES: _States = INITIAL_RANDOM_STATE[1][:_TWISTER_WORD_COUNT], None, None, False


class ReseedingLog:
    def __init__(self) -> None:
        self._states = OrderedDict[bytes, _States]()  # By plan seeds.

    def record_plan(self, plan_seeds: bytes) -> None:
        """Call this just after the seeds are drawn."""
        numpy_state, is_numpy_seeded = None, False
        if (numpy := sys.modules.get("numpy.random")) is not None:
            generator = numpy.get_bit_generator()
            is_twister = type(generator) is numpy.MT19937
            numpy_state = generator.state["state"]["key"].data if is_twister else generator
            # `numpy.random.seed` removes the sequence that the first state came from.
            is_numpy_seeded = not is_twister or getattr(generator, "_seed_seq", None) is None
        library = sys.modules.get(SEEDED_MODULE_NAME)
        self._states.pop(plan_seeds, None)
        self._states[plan_seeds] = (
            random.getstate()[1][:_TWISTER_WORD_COUNT],
            numpy_state,
            library and _get_library_access().get_global_seed(library),
            is_numpy_seeded,
        )
        if len(self._states) > _MAX_RECORDED_PLAN_COUNT:
            self._states.popitem(last=False)

    def find_seeded_mask(self, old_seeds: bytes, plan_seeds: bytes) -> int:
        """Return a bit for each generator that was seeded between two plans.

        If another process drew `old_seeds`, the interval starts at the start of this one.
        """
        if (states := self._states.get(plan_seeds)) is None:
            return 0b111
        old_words, old_numpy, old_seed, _ = self._states.get(old_seeds, _INITIAL_STATES)
        words, numpy, seed, is_numpy_seeded = states
        if isinstance(old_numpy, memoryview) and isinstance(numpy, memoryview):
            is_numpy_seeded &= not _is_later_state(tuple(old_numpy), tuple(numpy))
        else:
            is_numpy_seeded &= numpy is not old_numpy
        is_library_seeded = seed not in (None, old_seed) and (
            old_seed is not None or seed < _get_library_access().max_chosen_seed
        )
        is_seeded = not _is_later_state(old_words, words) or (
            old_seeds not in self._states and has_chosen_seed(old_words)
        )
        return is_seeded | is_numpy_seeded << 1 | is_library_seeded << 2


def _get_library_access() -> Any:
    return get_adapter(SEEDED_MODULE_NAME).generators


def _is_later_state(old_words: tuple[int, ...], words: tuple[int, ...]) -> bool:
    """Return whether draws alone lead from one state of a Mersenne Twister to the other."""
    generator = random.Random(0)
    generator.setstate((3, (*old_words, _TWISTER_WORD_COUNT), None))
    for _ in range(_MAX_TWIST_COUNT):
        if generator.getstate()[1][:_TWISTER_WORD_COUNT] == words:
            return True
        generator.getrandbits(32 * _TWISTER_WORD_COUNT)
    return False


reseeding_log = ReseedingLog()
