"""Records the modules that libraries import during tasks, so that templates can import them.

Otherwise each new executor would repeat those imports, which can take longer than its tasks.
"""

import os
import sys
from types import FrameType

from caravel.serialization.adapters.names import LOADER_PACKAGES
from caravel.serialization.context.user_code import is_importing_library, is_user_file

# They import whatever their caller names.
_LOADER_PACKAGES = sys.stdlib_module_names | LOADER_PACKAGES | {"caravel"}
_STANDARD_PACKAGES = sys.stdlib_module_names - {"antigravity", "this"}


class LazyImportRecorder:
    """A finder for `sys.meta_path` that finds nothing."""

    def __init__(self) -> None:
        self.module_names: list[str] = []
        self._initial_variables: dict[bytes, bytes] | None = None

    def start_recording(self) -> None:
        """Call this once the client's variables are set. Later calls have no effect."""
        if self._initial_variables is None:
            self._initial_variables = _get_variables().copy()
            sys.meta_path.insert(0, self)

    def take_module_names(self) -> list[str]:
        names, self.module_names = self.module_names, []
        specs = (getattr(sys.modules.get(name), "__spec__", None) for name in names)
        return [spec.name for spec in specs if spec and not is_user_file(spec.origin or "<none>")]

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        # A task may set a variable that the import then reads.
        if _get_variables() == self._initial_variables and _is_lazy_import(name, sys._getframe(1)):
            self.module_names.append(name)


def _get_variables() -> dict[bytes, bytes]:
    variables: dict[bytes, bytes] = vars(os.environ)["_data"]
    return variables


def _is_lazy_import(name: str, frame: FrameType) -> bool:
    """A package that the user's code imports may change others, so other users must not get it."""
    while frame.f_back is not None and _get_package_name(frame) == "importlib":
        frame = frame.f_back
    is_library = not (
        is_user_file(frame.f_code.co_filename) or _get_package_name(frame) in _LOADER_PACKAGES
    )
    if not is_library and name.partition(".")[0] not in _STANDARD_PACKAGES:
        return False
    return not is_importing_library()  # A nested import follows from the outermost one.


def _get_package_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
