"""Seeds each task's global random generators from those of the process that built its graph.

A task's seed is its plan's seeds, one for each generator, and then its position in the plan.
"""

import contextlib
import functools
import importlib.machinery
import os
import random
import struct
import sys
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any, NamedTuple

from caravel.protocol.plan import RANDOM_SEEDS_SIZE

_TASK_SEED = struct.Struct("<3QI")
_WORD_MASK = 2**32 - 1
_GLOBAL_RANDOM: Any = random.random.__self__  # type: ignore[attr-defined]
_seed_twister = random.Random.__mro__[1].seed  # type: ignore[attr-defined]


class _Generator(NamedTuple):
    module_name: str
    draw_seed: Callable[[Any], int]
    set_seed: Callable[[Any, int, int], None]  # Takes the module, a seed and a position.
    save_state: Callable[[Any], Callable[[], object]]  # Returns a function that restores it.


def _build_key(seed: int, position: int) -> int:
    """The key has four words for any `seed`, so `random` and NumPy derive one state from it."""
    return seed | position << 64 | 1 << 96


def _seed_random(module: Any, seed: int, position: int) -> None:
    _seed_twister(_GLOBAL_RANDOM, _build_key(seed, position))
    _GLOBAL_RANDOM.gauss_next = None


def _seed_numpy(module: Any, seed: int, position: int) -> None:
    if type(module.get_bit_generator()) is not module.MT19937:
        module.set_bit_generator(module.MT19937(0))
    module.seed([seed & _WORD_MASK, seed >> 32, position, 1])


def _save_numpy_state(module: Any) -> Callable[[], object]:
    bit_generator, state = module.get_bit_generator(), module.get_state(legacy=False)
    return lambda: (module.set_bit_generator(bit_generator), module.set_state(state))


_GENERATORS = (
    _Generator(
        "random",
        lambda module: _GLOBAL_RANDOM.getrandbits(64),
        _seed_random,
        lambda module: functools.partial(module.setstate, module.getstate()),
    ),
    _Generator(
        "numpy.random",
        lambda module: int.from_bytes(module.bytes(8), "little"),
        _seed_numpy,
        _save_numpy_state,
    ),
    _Generator(
        "torch",
        lambda module: int(module.randint(2**63 - 1, (), device="cpu")),
        # It uses 32 bits of its seed, so a sum, unlike a hash, is distinct within a run.
        lambda module, seed, position: module.default_generator.manual_seed(
            (seed + position) & _WORD_MASK
        ),
        lambda module: functools.partial(module.set_rng_state, module.get_rng_state()),
    ),
)


class TaskSeeder:
    """Also a finder for `sys.meta_path`, which seeds a generator that a task imports itself."""

    def __init__(self) -> None:
        self._seeds: Sequence[int] = ()  # Empty outside a task.
        self._draw_count = 0  # The seeds that the task has drawn for its own graphs.

    def seed_generators(self, task_seed: bytes) -> None:
        """`task_seed` is empty for a run from before 0.4.0."""
        seeds = self._seeds = _TASK_SEED.unpack(task_seed or os.urandom(_TASK_SEED.size))
        self._draw_count = 0
        for generator, seed in zip(_GENERATORS, seeds, strict=False):
            if (module := sys.modules.get(generator.module_name)) is not None:
                generator.set_seed(module, seed, seeds[-1])

    def draw_seeds(self) -> bytes:
        """Return the seeds of a new plan. This advances each global generator."""
        self._draw_count += 1
        seeds = list(map(self._draw_seed, range(len(_GENERATORS))))
        return _TASK_SEED.pack(*seeds, 0)[:RANDOM_SEEDS_SIZE]

    def _draw_seed(self, index: int) -> int:
        generator = _GENERATORS[index]
        if (module := sys.modules.get(generator.module_name)) is not None:
            return generator.draw_seed(module)
        if not self._seeds:
            return int.from_bytes(os.urandom(8))
        # These are NumPy's own draws, so it does not matter whether an earlier task imported it.
        substitute = random.Random(_build_key(self._seeds[index], self._seeds[-1]))
        return [substitute.getrandbits(64) for _ in range(self._draw_count)][-1]

    @contextlib.contextmanager
    def seed_temporarily(self, task_seed: bytes) -> Iterator[None]:
        """Enclose a task that runs in a client, or inside another task."""
        outer_seeds, outer_count = self._seeds, self._draw_count
        with contextlib.ExitStack() as stack:
            for generator in _GENERATORS:
                if (module := sys.modules.get(generator.module_name)) is not None:
                    stack.callback(generator.save_state(module))
            self.seed_generators(task_seed)
            try:
                yield
            finally:
                self._seeds, self._draw_count = outer_seeds, outer_count

    def start_executor(self) -> None:
        """Call this after a fork, so that code before the first task draws its own numbers."""
        self.seed_generators(b"")
        if self not in sys.meta_path:
            sys.meta_path.insert(sys.meta_path.index(importlib.machinery.PathFinder), self)

    def find_spec(self, name: str, path: Any = None, target: object = None) -> Any:
        names = [generator.module_name for generator in _GENERATORS]
        spec: Any = importlib.machinery.PathFinder.find_spec(name, path) if name in names else None
        if spec is not None and spec.loader is not None:
            spec.loader.exec_module = functools.partial(self._import_module, names.index(name))
        return spec

    def _import_module(self, index: int, module: ModuleType) -> None:
        loader: Any = module.__loader__
        del loader.exec_module
        loader.exec_module(module)
        if self._seeds:
            _GENERATORS[index].set_seed(module, self._seeds[index], self._seeds[-1])
            for _ in range(self._draw_count):
                _GENERATORS[index].draw_seed(module)


task_seeder = TaskSeeder()
