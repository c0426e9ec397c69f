"""Keeps a repeated top level from deleting or emptying files, such as the outputs of tasks."""

import os
import sys
from types import FrameType
from typing import Any

_REMOVAL_EVENTS = frozenset({"os.remove", "os.rmdir", "os.rename", "os.truncate", "shutil.rmtree"})
_TRANSPARENT_PACKAGE_NAMES = frozenset({"codecs", "gzip", "os", "pathlib", "shutil"})
# Bytecode without these words calls no function that the hook would stop.
_OPERATION_WORDS = (b"open", b"write_", b"rm", b"move", b"unlink", b"rename", b"replace", b"copy")


class RepeatedWriteError(RuntimeError):
    """Not an `OSError`, which `shutil.rmtree(ignore_errors=True)` would suppress."""


class FileProtection:
    """The client's import has already changed these files once."""

    def __init__(self, loader: object) -> None:
        self.is_enabled = False
        self._loader = loader
        self._is_installed = False

    def install_hook_for(self, bytecode: bytes) -> None:
        """An audit hook cannot be removed, so it is added only for code that may need it."""
        if not self._is_installed and any(word in bytecode for word in _OPERATION_WORDS):
            self._is_installed = True
            sys.addaudithook(self._check_event)

    def _check_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self.is_enabled:
            return
        if event == "open":
            path, _, flags = arguments
            if not flags & os.O_TRUNC or isinstance(path, int) or not os.path.isfile(path):
                return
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
