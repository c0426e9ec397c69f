"""Gives each fork its own state for the generators that imports constructed without a seed."""

import contextlib
import gc
import os
import pickle
import random
import sys
from collections.abc import Iterator
from typing import Any


class UnseededGenerators:
    def __init__(self) -> None:
        # False once an import has left a generator whose state may or may not be intended.
        self.can_reseed = True
        self._standard_generators: list[random.Random] = []
        self._seed_sequences: list[Any] = []
        self._bit_generators: list[Any] = []

    @contextlib.contextmanager
    def record_generators(self) -> Iterator[None]:
        seed_generator = random.Random.seed
        entropy_values: set[int] = set()

        def record_seed(generator: random.Random, a: Any = None, version: int = 2) -> None:
            if generator in self._standard_generators:
                self._standard_generators.remove(generator)
            if a is None and random.Random.seed is record_seed:
                self._standard_generators.append(generator)
            seed_generator(generator, a, version)

        def record_entropy(size: int) -> bytes:
            data = os.urandom(size)
            entropy_values.add(int.from_bytes(data))
            return data

        random.Random.seed = record_seed  # type: ignore[method-assign,assignment]
        # NumPy's types cannot be patched, but they get their entropy from `secrets.randbits`.
        vars(random)["_urandom"] = record_entropy
        try:
            yield
        finally:
            random.Random.seed = seed_generator  # type: ignore[method-assign]
            vars(random)["_urandom"] = os.urandom
        if entropy_values and (numpy_random := sys.modules.get("numpy.random")):
            self._find_numpy_generators(numpy_random, entropy_values)

    def _find_numpy_generators(self, numpy_random: Any, entropy_values: set[int]) -> None:
        def is_unseeded(sequence: Any) -> bool:
            entropy = getattr(sequence, "entropy", None)
            return type(entropy) is int and entropy in entropy_values

        global_generator = numpy_random.mtrand._rand._bit_generator  # Each task seeds it.
        for item in gc.get_objects():
            if item is global_generator or item is global_generator._seed_seq:
                continue
            if type(item) is numpy_random.SeedSequence and is_unseeded(item):
                self._seed_sequences.append(item)
            elif issubclass(type(item), numpy_random.BitGenerator) and is_unseeded(item._seed_seq):
                self._bit_generators.append(item)
                # A draw looks the same as an assigned state, such as that of `jumped()`.
                if pickle.dumps(item.state) != pickle.dumps(_compute_initial_state(item)):
                    self.can_reseed = False

    def reseed_generators(self) -> None:
        for generator in self._standard_generators:
            generator.seed()
        for sequence in self._seed_sequences:
            sequence.__init__(**{**sequence.state, "entropy": None})
        for bit_generator in self._bit_generators:
            bit_generator.state = _compute_initial_state(bit_generator)


def _compute_initial_state(bit_generator: Any) -> Any:
    return type(bit_generator)(bit_generator._seed_seq).state


unseeded_generators = UnseededGenerators()
