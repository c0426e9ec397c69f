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
from caravel.serialization.context.user_code import (
    get_frame_package,
    is_called_by_user,
    is_user_file,
    iterate_frames,
)
from caravel.serialization.modules.stored_environment import initializing_module_names
from caravel.serialization.task_state.live_state import active

# Not even root can create a file here, so a library's relative path fails too.
_READ_ONLY_DIRECTORY = "/proc/self/ns"
_PATH_EVENTS = frozenset({"open", "os.listdir", "os.scandir", "os.mkdir", "os.chdir"})
_PATH_PACKAGES = frozenset(
    {"bz2", "codecs", "genericpath", "glob", "gzip", "lzma", "os", "pathlib", "posixpath"}
)
# A library may probe for an optional file of its own, but it lists files for the user.
_LISTING_FUNCTION_NAME = re.compile(r"_?([ir]?glob|f?walk|ls|listdir|iterdir|scandir)")
# Text that a library tests may also be a URL, JSON or the name of a style.
_DATA_PATH = re.compile(r"[\w./-]*\.(?!py$)[A-Za-z]\w*")
_CODE_PATH = re.compile(r"\.py$|/__pycache__")
# These modules of Caravel look for the files of the user's modules, and expect them to be absent.
_LOADER_MODULE_PREFIXES = "caravel.executor.package_files", "caravel.serialization.modules."
_IMPORT_PACKAGES = frozenset(
    {
        "importlib",
        "importlib_metadata",
        "inspect",
        "linecache",
        "pkg_resources",
        "pkgutil",
        "zipimport",
    }
)


class WorkingDirectory:
    """A worker need not have the directory: a laptop's tasks may use absolute paths or URLs."""

    def __init__(self, path: bytes, home_directory: str) -> None:
        self._path = path
        self._missing_prefixes = tuple(
            os.path.join(directory, "")
            for directory in (os.fsdecode(path), home_directory)
            if directory and not os.path.isdir(directory)
        )
        self._read_current_directory = os.getcwd
        self._substitute_path: str | None = None
        self._error_text: str | None = None

    def enter_directory(self) -> None:
        try:
            os.chdir(self._path)
            self._error_text, self._missing_prefixes = None, ()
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
            if event in _PATH_EVENTS and arguments[0] is not self._path:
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
        if os.path.isabs(relative_path):
            if f"{relative_path}/".startswith(self._missing_prefixes) and not _is_repeated_import():
                frames = _list_library_frames()
                is_resolving = any(
                    item.f_code.co_name in ("realpath", "resolve") for item in frames
                )
                if not is_resolving and _is_user_path(relative_path, is_listing):
                    raise SerializationError(
                        f"path={relative_path!r} is in a directory of the client that "
                        f"host={socket.gethostname()} lacks; read the file in the client and pass "
                        "its content, or use storage that the workers share"
                    )
        elif self._read_current_directory() == self._substitute_path and _is_user_path(
            relative_path, is_listing
        ):
            raise SerializationError(
                f"path={relative_path or os.curdir!r} is relative, but {self.describe_problem()}"
            )


def _is_repeated_import() -> bool:
    """The client's values replace whatever such a top level computes without its files."""
    return bool(initializing_module_names) and active.state is None


def _is_user_path(path: str, is_listing_call: bool) -> bool:
    """Whether the current access is for the user, and not a library's probe for its own file."""
    if is_called_by_user(_PATH_PACKAGES):
        return True
    frames = _list_library_frames()
    if any(
        frame.f_code.co_name == "<module>"
        or get_frame_package(frame) in (*_IMPORT_PACKAGES, "caravel")
        for frame in frames
    ):
        return False
    if is_listing_call or any(
        _LISTING_FUNCTION_NAME.fullmatch(frame.f_code.co_name) for frame in frames
    ):
        return True
    if os.path.isabs(path):
        return not _CODE_PATH.search(path)
    if _is_repeated_import() or not _DATA_PATH.fullmatch(path):
        return False
    names = {path, os.path.basename(path)} - {".env"}
    return not any(
        type(value) is str and value in names
        for frame in frames
        for value in (*frame.f_code.co_consts, *frame.f_globals.values())
    )


def _list_library_frames() -> list[FrameType]:
    """Return the frames up to the innermost one of the user or Caravel, and that of a loader."""
    frames: list[FrameType] = []
    for frame in iterate_frames(sys._getframe(1)):
        if is_user_file(frame.f_code.co_filename):
            break
        if frame.f_globals is not globals():
            if get_frame_package(frame) == "caravel":
                is_loader = frame.f_globals["__name__"].startswith(_LOADER_MODULE_PREFIXES)
                return [*frames, frame] if is_loader else frames
            frames.append(frame)
    return frames
