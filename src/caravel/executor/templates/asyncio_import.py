"""Imports `asyncio` before its extension module, which pickles name, as in `_asyncio.Future`.

The two import each other. If `_asyncio` is first, Python 3.11 initializes it twice, and
`asyncio.current_task()` then returns None in that process.
"""

import importlib
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType


class AsyncioImporter:
    """A finder for `sys.meta_path`, and the loader of its spec."""

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name == "_asyncio" and "asyncio" not in sys.modules:
            return ModuleSpec(name, self)  # type: ignore[arg-type]
        return None

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        """An import returns the entry of `sys.modules`, which `asyncio` sets to the real module."""
        del sys.modules[module.__name__]
        importlib.import_module("asyncio")
