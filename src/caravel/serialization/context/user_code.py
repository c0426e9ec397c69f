"""Tells the user's own code from that of libraries, the standard library and Caravel."""

import functools
import itertools
import os
import sys
from collections.abc import Iterator
from types import FrameType

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.modules.locations import is_local_path

_CARAVEL_DIRECTORY = os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + os.sep
_SCRIPTS_DIRECTORY = os.path.join(sys.prefix, "bin", "")
# These wrap the functions that user code calls, so their frames are never the caller.
_CONTEXT_PACKAGES = __package__, "caravel.executor.context"
# These call a task's function, which can be `os.getenv` itself.
TASK_CALLER_NAMES = frozenset(
    {"caravel.executor.process", "caravel.serialization.randomness.generators"}
    | {"caravel.serialization.shared_state", "caravel.serialization.task_state.resources"}
)


@functools.lru_cache(MAX_CODE_CACHE_ENTRY_COUNT)
def is_user_file(path: str) -> bool:
    """`path` is a `co_filename`, which can also name a notebook cell or `<string>`."""
    if path.startswith(("<frozen ", _CARAVEL_DIRECTORY, _SCRIPTS_DIRECTORY)):
        return False
    return path.startswith("<") or is_local_path(path)


def iterate_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """Yield `frame` and its callers. `traceback.walk_stack` would also compute line numbers."""
    while frame is not None:
        yield frame
        frame = frame.f_back


def get_frame_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def is_called_by_user(transparent_packages: frozenset[str]) -> bool:
    """Whether the nearest caller outside the context and `transparent_packages` is user code."""
    for frame in iterate_frames(sys._getframe(1)):
        module_name = frame.f_globals.get("__name__") or ""
        if module_name in TASK_CALLER_NAMES or is_user_file(frame.f_code.co_filename):
            return True
        if (
            module_name.partition(".")[0] not in transparent_packages
            and module_name.rpartition(".")[0] not in _CONTEXT_PACKAGES
        ):
            return False
    return False


def is_requested_by_user() -> bool:
    """Whether user code started the current call, not Caravel or the import of a library."""
    for frame in itertools.dropwhile(
        lambda frame: frame.f_globals.get("__package__") in _CONTEXT_PACKAGES,
        iterate_frames(sys._getframe(1)),
    ):
        path = frame.f_code.co_filename
        if is_user_file(path):
            # A library's top level may run generated code, whose file name is `<string>`.
            if not path.startswith("<") or frame.f_globals.get("__name__") == "__main__":
                return True
        elif frame.f_code.co_name == "<module>" or path.startswith(_CARAVEL_DIRECTORY):
            return False
    return False


def is_importing_library() -> bool:
    """Whether the innermost top-level code that this thread runs is a library's."""
    for frame in iterate_frames(sys._getframe(1)):
        if frame.f_code.co_name == "<module>":
            path = frame.f_code.co_filename
            return frame.f_globals.get("__name__") != "__main__" and not is_user_file(path)
    return False
