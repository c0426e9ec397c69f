"""The modes of the client's `with` blocks that change how a library creates its objects.

An executor defers them while it runs setup functions and loads values. The client created those
objects before it entered the block.
"""

import contextlib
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


def suspend_modes() -> contextlib.AbstractContextManager[object]:
    """Call this in the `with` statement around a load in a client."""
    functions = [item.suspend_modes for item in list_active_adapters() if item.suspend_modes]
    if not functions:
        return contextlib.nullcontext()
    with contextlib.ExitStack() as stack:
        for function in functions:
            stack.enter_context(function())
        return stack.pop_all()
