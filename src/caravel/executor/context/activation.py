"""Applies a client's context in an executor."""

import contextlib
import importlib
import os
import sys

import msgspec

from caravel.executor.context.search_path import SearchPath
from caravel.executor.context.shell_variables import guard_shell_commands
from caravel.executor.context.task_settings import TaskSettings
from caravel.executor.context.working_directory import WorkingDirectory
from caravel.serialization.context.library_options import OptionSnapshot, TaskOptions
from caravel.serialization.context.option_table import OPTION_NAMES, get_option_access
from caravel.serialization.context.record import ClientContext
from caravel.serialization.context.task_variables import TaskVariables
from caravel.serialization.context.time_zone import apply_time_zone

_CapturedOptions = tuple[OptionSnapshot, tuple[tuple[str, bytes], ...]]


class ActiveContext:
    """Construct one per process, before user code is loaded. Only process exit undoes it."""

    def __init__(self, context: ClientContext, guards_shell_commands: bool) -> None:
        self._is_captured = context.working_directory is not None  # Not in runs of Caravel 0.2.
        self._context = context
        self._bound_options: _CapturedOptions | None = None  # At the running task's last bind.
        self._bound_module_count = 0
        self._variables = TaskVariables(context)
        if guards_shell_commands:
            guard_shell_commands(self._variables.list_missing_names)
        if "tempfile" in sys.modules:  # It has cached the template's `TMPDIR`.
            vars(sys.modules["tempfile"])["tempdir"] = None
        if context.time_zone is not None:
            apply_time_zone(context.time_zone)
        path = context.working_directory
        home_directory = os.fsdecode(dict(context.machine_variables).get(b"HOME", b""))
        self.working_directory = WorkingDirectory(
            os.getcwdb() if path is None else path, home_directory
        )
        self.working_directory.enter_directory()
        self._umask = os.umask(0o077) if context.umask is None else context.umask
        os.umask(self._umask)
        for name in context.imported_modules:
            # The client may use a package that its tasks do not need and that workers lack.
            if name not in sys.modules:
                with contextlib.suppress(Exception):
                    importlib.import_module(name)
        self._options = TaskOptions(context.library_options, context.default_option_names)
        self.search_path = SearchPath()
        self.settings = TaskSettings(
            self._options, self._variables, self.working_directory, self._umask
        )
        self._variables.keep_changes()

    def prepare_task(self) -> None:
        """Undo the changes of earlier tasks. Call this in the task's `contextvars.Context`."""
        self.working_directory.enter_directory()
        os.umask(self._umask)
        self._options.snapshot.restore_options()  # Polars detects its changes by its variables.
        self._variables.restore_variables()
        self.search_path.restore_entries()
        self._bound_options = None

    def capture_context(self) -> ClientContext:
        """Return the client's context, with the changes that the running task has made."""
        context = self._context
        changes: dict[str, object] = {}
        if assignments := self._variables.list_task_assignments():
            changes["variables"] = tuple(sorted((dict(context.variables) | assignments).items()))
            changes["time_zone"] = None if b"TZ" in assignments else context.time_zone
        if (directory := self.working_directory.get_changed_path()) is not None:
            changes["working_directory"] = directory
        if (umask := os.umask(self._umask)) != self._umask:
            os.umask(umask)
            changes["umask"] = umask
        if (
            self._bound_options is None
            or self._bound_module_count != len(sys.modules)
            or self._bound_options[0].list_changed_libraries()
        ):
            self._bound_options = self._capture_options()
            self._bound_module_count = len(sys.modules)
        if self._bound_options[1] is not context.library_options:
            changes["library_options"] = options = self._bound_options[1]
            kept_names = {name for name, _ in {*options} & {*context.library_options}}
            changes["default_option_names"] = tuple(
                filter(kept_names.__contains__, context.default_option_names)
            )
        return msgspec.structs.replace(context, **changes) if changes else context

    def _capture_options(self) -> _CapturedOptions:
        snapshot, context = self._options.snapshot, self._context
        if not (names := {name for name, _ in snapshot.list_changed_libraries()}):
            return snapshot, context.library_options
        snapshot = OptionSnapshot()
        options = snapshot.serialize_options(context.private_variable_names or ())
        kept_options = [item for item in context.library_options if item[0] not in names]
        return snapshot, (*kept_options, *(item for item in options if item[0] in names))

    def keep_changes(self) -> None:
        """Keep those effects of a shipped top level that the context does not record.

        The others are undone: the client may have changed them again after its own import.
        """
        self.search_path.keep_changes()
        if self._is_captured:
            for name in OPTION_NAMES:
                if (module := sys.modules.get(name)) and get_option_access(name).keeps_imports:
                    self._options.snapshot.add_library(name, module)
            self.prepare_task()
        else:
            self._variables.keep_changes()
            self._options.snapshot = OptionSnapshot()
