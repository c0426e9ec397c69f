"""Keeps a task's changes to `sys.path` from later tasks."""

import importlib.machinery
import sys


class SearchPath:
    """Also the last finder of `sys.meta_path`, which searches the entries that it has removed.

    An imported module or a cached result outlasts its task, and may rely on that task's entries.
    """

    def __init__(self) -> None:
        self._removed_entries: list[str] = []
        self.keep_changes()

    def keep_changes(self) -> None:
        self._path_list, self._entries = sys.path, list(sys.path)

    def restore_entries(self) -> None:
        if sys.path is self._path_list and sys.path == self._entries:
            return
        known_entries = self._entries + self._removed_entries
        self._removed_entries[:0] = [item for item in sys.path if item not in known_entries]
        sys.path = self._path_list
        sys.path[:] = self._entries
        if self not in sys.meta_path:
            sys.meta_path.append(self)

    def find_spec(
        self, name: str, path: object = None, target: object = None
    ) -> importlib.machinery.ModuleSpec | None:
        if path is not None:
            return None
        return importlib.machinery.PathFinder.find_spec(name, self._removed_entries)
