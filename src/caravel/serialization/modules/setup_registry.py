"""The setup functions of this process, and the globals that they have assigned."""

import sys
import types

from caravel.serialization.modules.code_paths import CodePaths, GlobalPath
from caravel.serialization.modules.locations import get_namespace
from caravel.serialization.modules.stored_environment import GlobalName, StoredSetup


class SetupRegistry:
    """In an executor, it has the client's entries, so that a task can bind and submit."""

    def __init__(self) -> None:
        self.version = 0  # It advances whenever a capture would differ.
        self.entries: dict[object, StoredSetup | Exception] = {}  # In the order of their calls.
        self.codes: set[types.CodeType] = set()
        self.code_paths: set[CodePaths] = set()  # Of the code that they can reach.
        # By the key of an entry, the code that it may have given to a library, which tasks call.
        self.callback_roots: dict[object, list[GlobalPath | type | str]] = {}
        self.module_names: set[str] = set()  # The local modules whose top level executors run.
        self.called_names: set[GlobalName] = set()  # Of the functions, if an executor's import did.
        self._values: dict[GlobalName, object] = {}
        # By `id`, the values that cannot be pickled. Each entry keeps that `id` in use.
        self._unpicklable_values: dict[int, tuple[GlobalName, object]] = {}

    def record_values(self, assigned_names: dict[GlobalName, bool]) -> None:
        """`assigned_names` says of each global whether its value can be pickled."""
        self.version += 1
        for key, is_picklable in assigned_names.items():
            value = self._values[key] = get_namespace(sys.modules.get(key[0])).get(key[1])
            if not is_picklable:
                self._unpicklable_values[id(value)] = key, value

    def get_key(self, value: object, binding: GlobalName | None = None) -> GlobalName | None:
        """Return the global in which each executor has its own equivalent of `value`, if any."""
        if binding in self._values and self._values[binding] is value:
            return binding
        entry = self._unpicklable_values.get(id(value))
        return entry and entry[0]

    def list_value_ids(self) -> list[int]:
        return list(map(id, self._values.values()))


setups = SetupRegistry()
