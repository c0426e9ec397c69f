"""Resolves a task's relative paths in the client's working directory, or refuses them."""

import functools
import os
import re
import socket
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.context.user_code import is_called_by_user, is_user_file

# Not even root can create a file here, so a library's relative path fails too.
_READ_ONLY_DIRECTORY = "/proc/self/ns"
_PATH_EVENTS = frozenset({"open", "os.listdir", "os.scandir", "os.mkdir", "os.chdir"})
_PATH_PACKAGES = frozenset(
    {"bz2", "codecs", "genericpath", "glob", "gzip", "lzma", "os", "pathlib", "posixpath"}
)
# A library may probe for an optional file of its own, but it lists files for the user.
_LISTING_FUNCTION_NAME = re.compile(r"_?([ir]?glob|f?walk|ls|listdir|iterdir|scandir)")
_IMPORT_PACKAGES = frozenset(
    {"importlib", "importlib_metadata", "pkg_resources", "pkgutil", "zipimport"}
)


class WorkingDirectory:
    """A worker need not have the directory: a laptop's tasks may use absolute paths or URLs."""

    def __init__(self, path: bytes) -> None:
        self._path = path
        self._read_current_directory = os.getcwd
        self._substitute_path: str | None = None
        self._error_text: str | None = None

    def enter_directory(self) -> None:
        try:
            os.chdir(self._path)
            self._error_text = None
        except OSError as error:
            self._error_text = error.strerror
            os.chdir(_READ_ONLY_DIRECTORY)
            if self._substitute_path is None:
                self._substitute_path = self._read_current_directory()
                self._refuse_relative_paths()

    def get_changed_path(self) -> bytes | None:
        """Return the current directory if the running task has changed it."""
        path = os.fsencode(self._read_current_directory())
        initial_path = os.fsencode(self._substitute_path or self._path)
        return None if path == initial_path or path == os.path.realpath(self._path) else path

    def describe_problem(self) -> str | None:
        if self._error_text is None:
            return None
        return (
            f"host={socket.gethostname()} cannot enter the client's "
            f"working_directory={os.fsdecode(self._path)!r} ({self._error_text}); use an absolute "
            "path or a URL, or submit from a directory that the workers share"
        )

    def _refuse_relative_paths(self) -> None:
        """Otherwise `glob` and `exists` would answer that the client's files are absent."""

        def audit_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _PATH_EVENTS:
                path = os.curdir if arguments[0] is None else arguments[0]
                self._check_path(path, is_listing=event in ("os.listdir", "os.scandir"))

        sys.addaudithook(audit_event)
        for name in ("stat", "lstat", "access", "getcwd"):  # These raise no audit event.
            setattr(os, name, self._wrap_function(getattr(os, name)))

    def _wrap_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function)
        def call_with_check(*args: Any, **kwargs: Any) -> Any:
            if kwargs.get("dir_fd") is None:
                self._check_path(args[0] if args else kwargs.get("path", os.curdir))
            return function(*args, **kwargs)

        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if function in functions:
                functions.add(call_with_check)  # `shutil` looks them up.
        return call_with_check

    def _check_path(self, path: object, is_listing: bool = False) -> None:
        if not isinstance(path, str | bytes | os.PathLike):
            return
        # fsspec first makes a path absolute.
        relative_path = f"{os.fsdecode(path)}/".removeprefix(f"{self._substitute_path}/")[:-1]
        if (
            not os.path.isabs(relative_path)
            and self._read_current_directory() == self._substitute_path
            and (is_called_by_user(_PATH_PACKAGES) or _is_library_listing(is_listing))
        ):
            raise SerializationError(
                f"path={relative_path or os.curdir!r} is relative, but {self.describe_problem()}"
            )


def _is_library_listing(is_listing_call: bool) -> bool:
    """Whether a library lists files, or tests a path in order to, other than during an import."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and not is_user_file(frame.f_code.co_filename):
        package_name = (frame.f_globals.get("__name__") or "").partition(".")[0]
        if package_name == "caravel" and frame.f_globals is not globals():
            break
        if frame.f_code.co_name == "<module>" or package_name in _IMPORT_PACKAGES:
            return False
        is_listing_call |= bool(_LISTING_FUNCTION_NAME.fullmatch(frame.f_code.co_name))
        frame = frame.f_back
    return is_listing_call
