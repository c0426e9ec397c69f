"""Recognizes a state of `random` that comes from a program's seed, and not from entropy.

`random.seed` repeats the 32-bit words of its seed over the state, and its mixing can be inverted
(`init_by_array` in CPython's `_randommodule.c`). The default seed has 624 random words.
"""

import functools
import itertools

_WORD_COUNT = 624
_WORD_MASK = 2**32 - 1
_UPPER_BIT = 2**31
_TWIST_MATRIX = 0x9908B0DF
_TWIST_OFFSET = 397
_MAX_SEED_WORD_COUNT = 128  # A text seed has 64 bytes more than the text.
_FIRST_INVERTIBLE_INDEX = 4  # The mixing wraps around, and writes the earlier words twice.


@functools.lru_cache(16)
def has_chosen_seed(words: tuple[int, ...], max_twist_count: int = 64) -> bool:
    """The generator twists its `words` once per 312 floats."""
    state = list(words)
    for _ in range(max_twist_count):
        seed_words = _recover_seed_words(state)
        for period in range(1, _MAX_SEED_WORD_COUNT + 1):
            if seed_words[period:] == seed_words[:-period]:
                return True
        _revert_twist(state)
    return False


def _mix_word(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor & _WORD_MASK


@functools.cache
def _list_initial_words() -> list[int]:
    return list(
        itertools.accumulate(
            range(1, _WORD_COUNT),
            lambda word, index: _mix_word(word, 1812433253) + index & _WORD_MASK,
            initial=19650218,
        )
    )


def _recover_seed_words(state: list[int]) -> list[int]:
    """Each has its position in the seed added, so the result has the seed's length as a period."""
    initial_words = _list_initial_words()
    first_pass = [
        (word + index & _WORD_MASK) ^ _mix_word(state[index - 1], 1566083941)
        for index, word in enumerate(state)
    ]
    return [
        first_pass[index] - (initial_words[index] ^ _mix_word(first_pass[index - 1], 1664525))
        & _WORD_MASK
        for index in range(_FIRST_INVERTIBLE_INDEX, _WORD_COUNT)
    ]


def _revert_twist(state: list[int]) -> None:
    def recover_source(index: int) -> int:
        """Return the upper bit of the earlier word `index`, with the lower bits of the next one."""
        value = state[index] ^ state[(index + _TWIST_OFFSET) % _WORD_COUNT]
        return (value ^ _TWIST_MATRIX) << 1 | 1 if value & _UPPER_BIT else value << 1

    for index in reversed(range(_WORD_COUNT)):
        state[index] = recover_source(index) & _UPPER_BIT
        state[index] |= recover_source(index - 1) & _UPPER_BIT - 1
