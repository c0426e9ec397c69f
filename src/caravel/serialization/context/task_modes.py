"""The modes of the client's `with` blocks that change how a library creates its objects.

An executor defers them while it runs setup functions and loads values. The client created those
objects before it entered the block.
"""

import contextlib
from collections.abc import Iterator
from typing import Protocol

from caravel.serialization.adapters.registry import list_active_adapters


class LibraryModes(Protocol):
    def enter_modes(self) -> None: ...
    def exit_modes(self) -> None: ...


class TaskModes:
    def __init__(self) -> None:
        self.is_deferred = False
        self.libraries: list[LibraryModes] = []  # An adapter adds one when it first writes options.

    def defer_modes(self) -> None:
        self.is_deferred = True
        for library in self.libraries:
            library.exit_modes()

    def enter_modes(self) -> None:
        self.is_deferred = False
        for library in self.libraries:
            library.enter_modes()


task_modes = TaskModes()


@contextlib.contextmanager
def suspend_modes() -> Iterator[None]:
    """Enclose a load in a client."""
    with contextlib.ExitStack() as stack:
        for adapter in list_active_adapters():
            if adapter.suspend_modes:
                stack.enter_context(adapter.suspend_modes())
        yield
