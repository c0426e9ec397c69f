"""Keeps a repeated top level from changing files, such as the outputs of tasks."""

import builtins
import contextlib
import io
import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

from caravel.executor.library_writes import RepeatedWriteError, refuse_overwriting_call
from caravel.executor.mappings import create_memfd
from caravel.serialization.context.user_code import is_requested_by_user

_open_file = builtins.open
_REMOVAL_EVENTS = frozenset({"os.remove", "os.rmdir", "os.rename", "os.truncate", "shutil.rmtree"})
_TRANSPARENT_PACKAGE_NAMES = frozenset({"codecs", "gzip", "os", "pathlib", "shutil"})
# Bytecode without these words calls no function that the hook would stop.
_OPERATION_WORDS = b"open write_ save rm move unlink rename replace copy".split()


class FileProtection:
    """The client's import has already changed these files once."""

    def __init__(self, loader: object) -> None:
        self._is_enabled = False
        self._loader = loader
        self._is_installed = False
        self._diverted_files: list[tuple[Any, int]] = []  # Each with the descriptor of its path.

    @contextlib.contextmanager
    def protect_files(self) -> Iterator[None]:
        """Discard what the block writes to existing files. Those left open then serve tasks."""
        self._is_enabled = True
        vars(builtins)["open"] = vars(io)["open"] = self._open_diverted_file
        previous_tracer = sys.gettrace()
        self.trace_library_calls()
        try:
            yield
        finally:
            sys.settrace(previous_tracer)
            self._is_enabled = False
            for namespace in (vars(builtins), vars(io)):
                if namespace["open"] == self._open_diverted_file:
                    namespace["open"] = _open_file
            while self._diverted_files:
                file, descriptor = self._diverted_files.pop()
                with contextlib.suppress(ValueError):  # It is closed or detached.
                    file.flush()
                    os.dup2(descriptor, file.fileno(), inheritable=False)
                os.close(descriptor)

    def trace_library_calls(self) -> None:
        """Call this again after each error, since Python then removes the trace function."""
        if self._is_enabled:
            sys.settrace(refuse_overwriting_call)

    def _open_diverted_file(self, file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        if not (
            self._is_enabled
            and ("w" in mode or "a" in mode)
            and not isinstance(file, int)
            and os.path.isfile(file)
            and os.path.getsize(file)  # An empty one may be from `mkstemp`.
            and is_requested_by_user(sys._getframe(1))
        ):
            return _open_file(file, mode, *args, **kwargs)
        descriptor = os.open(file, os.O_APPEND | (os.O_RDWR if "+" in mode else os.O_WRONLY))
        kwargs["opener"] = lambda *_: create_memfd(b"caravel-discarded")
        self._diverted_files.append(
            (_open_file(file, mode.replace("w", "a"), *args, **kwargs), descriptor)
        )
        return self._diverted_files[-1][0]

    def install_hook_for(self, bytecode: bytes) -> None:
        """An audit hook cannot be removed, so it is added only for code that may need it."""
        if not self._is_installed and any(word in bytecode for word in _OPERATION_WORDS):
            self._is_installed = True
            sys.addaudithook(self._check_event)

    def _check_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_enabled:
            return
        if event == "open":
            path, _, flags = arguments
            if not flags & os.O_TRUNC or isinstance(path, int) or not os.path.isfile(path):
                return
            # A library may hold the original `open`, as `numpy.savetxt` does.
            if os.path.getsize(path) and is_requested_by_user(sys._getframe(1)):
                raise RepeatedWriteError(f"workers do not repeat {event} of path={path!r}")
        elif event not in _REMOVAL_EVENTS:
            return
        frame: FrameType | None = sys._getframe(1)
        while (
            frame
            and str(frame.f_globals.get("__name__")).split(".")[0] in _TRANSPARENT_PACKAGE_NAMES
        ):
            frame = frame.f_back
        if frame and frame.f_globals.get("__loader__") is self._loader:
            raise RepeatedWriteError(f"workers do not repeat {event} of path={arguments[0]!r}")
