"""Seeds each task's global random generators from those of the process that built its graph.

A task's seed is its plan's seeds, one for each generator, and then its position in the plan.
"""

import contextlib
import ctypes
import functools
import hashlib
import importlib.machinery
import os
import random
import struct
import sys
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any

from caravel.protocol.plan import RANDOM_SEEDS_SIZE, build_task_seed
from caravel.serialization.adapters.interface import GeneratorAccess
from caravel.serialization.adapters.registry import SEEDED_MODULE_NAME, get_adapter
from caravel.serialization.randomness.reseeding import reseeding_log

_SEED_SIZE = 8
_TWISTER_WORD_COUNT = 624
_TWISTER_SIZE = 4 * _TWISTER_WORD_COUNT
_TWISTER_INDEX = struct.pack("i", _TWISTER_WORD_COUNT)  # The first draw mixes all the words.
_TWISTER_PATTERN = hashlib.shake_128().digest(_TWISTER_SIZE)


def _build_twister_words(seed: bytes) -> bytes:
    """Spread 2,048 hashed bits over a Mersenne Twister's state. See journal/task-seeds.md."""
    return _TWISTER_PATTERN.translate(hashlib.shake_128(seed).digest(256))


def _view_twister(address: int) -> memoryview:
    array_type = ctypes.c_char * (_TWISTER_SIZE + len(_TWISTER_INDEX))
    return memoryview(array_type.from_address(address)).cast("B")


class _StandardGenerator:
    def __init__(self, generator: Any) -> None:
        self._generator = generator
        # CPython's struct has the index, and then the words.
        self._memory = _view_twister(id(generator) + object.__basicsize__)
        self._seeded_state = b""

    def set_seed(self, module: Any, seed: bytes) -> None:
        self._memory[:] = self._seeded_state = _TWISTER_INDEX + _build_twister_words(seed)
        self._generator.gauss_next = None

    def has_drawn(self, module: Any) -> bool:
        return not self._seeded_state.startswith(self._memory)

    def draw_seed(self, module: Any) -> bytes:
        return bytes(self._generator.randbytes(_SEED_SIZE))

    def save_state(self, module: Any) -> Callable[[], object]:
        return functools.partial(self._generator.setstate, self._generator.getstate())


class _NumpyGenerator:
    def __init__(self) -> None:
        self._bit_generator: Any = None  # Owns `_memory`, which has the words and then the index.
        self._memory = memoryview(b"")
        self._seeded_state = b""

    def has_drawn(self, module: Any) -> bool:
        is_known = module.get_bit_generator() is self._bit_generator
        return not (is_known and self._seeded_state.startswith(self._memory))

    def set_seed(self, module: Any, seed: bytes) -> None:
        if self.has_drawn(module):
            if type(module.get_bit_generator()) is not module.MT19937:
                module.set_bit_generator(module.MT19937(0))
            module.seed(0)  # Discards the second value of a normal draw.
            self._bit_generator = module.get_bit_generator()
            self._memory = _view_twister(self._bit_generator.ctypes.state_address)
        self._memory[:] = self._seeded_state = _build_twister_words(seed) + _TWISTER_INDEX

    def draw_seed(self, module: Any) -> bytes:
        return bytes(module.bytes(_SEED_SIZE))

    def save_state(self, module: Any) -> Callable[[], object]:
        bit_generator, state = module.get_bit_generator(), module.get_state(legacy=False)
        return lambda: (module.set_bit_generator(bit_generator), module.set_state(state))


# By the module of a global generator, the offset of its seed in those of a plan.
_OFFSETS = {"random": 0, "numpy.random": _SEED_SIZE, SEEDED_MODULE_NAME: 2 * _SEED_SIZE}


class _GeneratorTable(dict[int, GeneratorAccess]):
    def __missing__(self, offset: int) -> GeneratorAccess:
        access = get_adapter(SEEDED_MODULE_NAME).generators
        assert access is not None
        return self.setdefault(offset, access)


_GENERATORS = _GeneratorTable(
    {0: _StandardGenerator(vars(random)["_inst"]), _SEED_SIZE: _NumpyGenerator()}
)


class TaskSeeder:
    """Also a finder for `sys.meta_path`, which seeds a generator that a task imports itself."""

    def __init__(self) -> None:
        self._task_seed = b""  # Empty outside a task.
        self._draw_count = 0  # The seeds that the task has drawn for its own graphs.
        self._has_forked = False

    def seed_generators(self, task_seed: bytes) -> None:
        """`task_seed` is empty for a run from before 0.4.0."""
        self._task_seed = task_seed or build_task_seed(os.urandom(RANDOM_SEEDS_SIZE), 0)
        self._draw_count, self._has_forked = 0, False
        for name, offset in _OFFSETS.items():
            if (module := sys.modules.get(name)) is not None:
                _GENERATORS[offset].set_seed(module, self._get_seed(offset))

    def _get_seed(self, offset: int) -> bytes:
        return self._task_seed[offset : offset + _SEED_SIZE] + self._task_seed[RANDOM_SEEDS_SIZE:]

    def draw_seeds(self) -> bytes:
        """Return the seeds of a new plan. This advances each global generator."""
        self._draw_count += 1
        seeds = b"".join(map(self._draw_seed, _OFFSETS))
        reseeding_log.record_plan(seeds)
        return seeds

    def record_fork(self) -> None:
        self._has_forked = True

    def find_drawn_mask(self) -> int:
        """Return a bit for each generator that the task, or a graph that it built, draws from."""
        # A forked child may draw from its copy of each generator but that of `random`.
        mask = 0b111 if self._draw_count else 0b110 if self._has_forked else 0
        for name, offset in _OFFSETS.items():
            if (module := sys.modules.get(name)) is not None:
                mask |= _GENERATORS[offset].has_drawn(module) << offset // _SEED_SIZE
        return mask

    def _draw_seed(self, module_name: str) -> bytes:
        offset = _OFFSETS[module_name]
        if (module := sys.modules.get(module_name)) is not None:
            return _GENERATORS[offset].draw_seed(module)
        if not self._task_seed:
            return os.urandom(_SEED_SIZE)
        # These are NumPy's own draws, so it does not matter whether an earlier task imported it.
        substitute = _StandardGenerator(random.Random(0))
        substitute.set_seed(None, self._get_seed(offset))
        return [substitute.draw_seed(None) for _ in range(self._draw_count)][-1]

    @contextlib.contextmanager
    def seed_temporarily(self, task_seed: bytes) -> Iterator[None]:
        """Enclose a task that runs in a client, or inside another task."""
        outer_state = self._task_seed, self._draw_count, self._has_forked
        with contextlib.ExitStack() as stack:
            for name, offset in _OFFSETS.items():
                if (module := sys.modules.get(name)) is not None:
                    stack.callback(_GENERATORS[offset].save_state(module))
            self.seed_generators(task_seed)
            try:
                yield
            finally:
                self._task_seed, self._draw_count, self._has_forked = outer_state

    def start_executor(self) -> None:
        """Call this after a fork, so that code before the first task draws its own numbers."""
        self.seed_generators(b"")
        if self not in sys.meta_path:
            os.register_at_fork(before=self.record_fork)
            sys.meta_path.insert(sys.meta_path.index(importlib.machinery.PathFinder), self)

    def find_spec(self, name: str, path: Any = None, target: object = None) -> Any:
        spec: Any = name in _OFFSETS and importlib.machinery.PathFinder.find_spec(name, path)
        if spec and spec.loader is not None:
            spec.loader.exec_module = functools.partial(self._import_module, _OFFSETS[name])
        return spec or None

    def _import_module(self, offset: int, module: ModuleType) -> None:
        loader: Any = module.__loader__
        del loader.exec_module
        loader.exec_module(module)
        _GENERATORS[offset].set_seed(module, self._get_seed(offset))
        for _ in range(self._draw_count):
            _GENERATORS[offset].draw_seed(module)


task_seeder = TaskSeeder()
