"""Gives each execution of a function the captured data that was submitted."""

import itertools
from collections.abc import Callable
from typing import Any

from caravel.protocol.limits import MAX_COPIED_INPUT_SIZE
from caravel.serialization.reducers import cached_function_hook, is_importable
from caravel.serialization.task_state.snapshot import StateSnapshot


class PrivateFunction:
    """Reuses a loaded function until a call may have changed it, then loads it for each call."""

    __slots__ = ("_deserialize", "_function", "_is_used", "_snapshot", "cached_functions")

    def __init__(self, deserialize: Callable[[], Callable[..., Any]]) -> None:
        # The `functools.cache` functions, by their position in the pickle. All loads share them.
        self.cached_functions: dict[int, object] = {}
        self._deserialize = deserialize
        function = self._load_function()
        self._function: Callable[..., Any] | None = function
        self._snapshot: StateSnapshot | None = None
        self._is_used = False
        if not isinstance(function, type) and not is_importable(function):
            self._snapshot = StateSnapshot([function], (), MAX_COPIED_INPUT_SIZE)

    def prepare_call(self) -> Callable[..., Any]:
        if self._snapshot is not None:
            if self._is_used and not self._snapshot.is_current():
                self._function = self._snapshot = None
            self._is_used = True
        return self._load_function() if self._function is None else self._function

    def _load_function(self) -> Callable[..., Any]:
        positions, functions = itertools.count(), self.cached_functions
        token = cached_function_hook.set(lambda item: functions.setdefault(next(positions), item))
        try:
            return self._deserialize()
        finally:
            cached_function_hook.reset(token)
