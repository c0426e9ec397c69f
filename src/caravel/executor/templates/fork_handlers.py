"""Defers the fork handlers of the standard library. Import it before those modules.

The fork server has no threads, and an executor seeds `random` itself. Running the handlers would
copy 0.3 MiB of pages in each executor. See journal/process-memory.md.
"""

import importlib
import os
from collections.abc import Callable

_deferred_handlers: list[dict[str, Callable[[], object]]] = []


def register_deferred_handlers() -> None:
    """Call this in an executor, whose tasks may start threads and fork."""
    for handlers in _deferred_handlers:
        os.register_at_fork(**handlers)


def _import_modules() -> None:
    register_at_fork = os.register_at_fork
    os.register_at_fork = lambda **handlers: _deferred_handlers.append(handlers)
    importlib.import_module("threading")
    importlib.import_module("logging")
    importlib.import_module("concurrent.futures.thread")
    importlib.import_module("random")
    os.register_at_fork = register_at_fork


_import_modules()
