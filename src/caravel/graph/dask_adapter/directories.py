"""Shows that a Dask writer's directory is the same storage on the client and on a worker.

Equal paths do not show that, and neither do inode numbers. So the client creates a marker file
with a random name there, each write requires it, and the run's last task removes it.
"""

import contextlib
import os
import secrets
from collections.abc import Iterable

from caravel.protocol.stored_names import keep_stored_names


class DirectoryMarkers:
    def __init__(self) -> None:
        self._paths: dict[str, str] = {}  # By directory.
        self.check_count = 0

    def add_check(self, output_directory: str) -> str:
        self.check_count += 1
        return self.get_path(output_directory)

    def get_path(self, output_directory: str) -> str:
        """Return the path of the directory's marker, which is not yet created."""
        if output_directory not in self._paths:
            name = f".caravel-{secrets.token_hex(8)}"
            self._paths[output_directory] = os.path.join(output_directory, name)
        return self._paths[output_directory]

    def list_paths(self) -> list[str]:
        return list(self._paths.values())


def create_markers(marker_paths: Iterable[str]) -> None:
    for path in marker_paths:
        open(path, "x").close()


def require_marker(marker_path: str) -> None:
    if not os.path.exists(marker_path):
        output_directory, marker_name = os.path.split(marker_path)
        raise FileNotFoundError(
            f"{output_directory=} is on the client but not on this worker, where that path lacks "
            f"the client's {marker_name=}; write to a directory or a bucket that the client and "
            "all workers share"
        )


def remove_marker(marker_path: str, *_writes: object) -> None:
    remove_markers([marker_path])


def select_first(value: object, _barrier: object) -> object:
    return value


def remove_markers(marker_paths: Iterable[str]) -> None:
    for path in marker_paths:
        with contextlib.suppress(OSError):  # A marker that stays must not fail a complete write.
            os.unlink(path)


keep_stored_names(__name__)
