"""Reads and writes the parts of the context that an executor restores before each task."""

import logging
import os
import sys
import threading
from collections.abc import Callable
from typing import Any

from caravel.executor.context.working_directory import WorkingDirectory
from caravel.serialization.context.library_options import TaskOptions
from caravel.serialization.context.option_table import get_option_access
from caravel.serialization.context.task_variables import TaskVariables, assign_variables
from caravel.serialization.task_state.library_registries import process_settings

SettingKey = tuple[Callable[[Any, Any], object], Any]
"""The function that writes a setting, and its first argument."""
Settings = dict[SettingKey, Any]
"""An absent key has its initial value. That value is written as None."""


class TaskSettings:
    def __init__(
        self,
        options: TaskOptions,
        variables: TaskVariables,
        directory: WorkingDirectory,
        umask: int,
    ) -> None:
        self._options, self._variables = options, variables
        self._directory, self._umask = directory, umask

    def read_settings(self, has_options: bool = True) -> Settings:
        if (umask := os.umask(self._umask)) != self._umask:
            os.umask(umask)
        settings: Settings = {
            (_write_umask, None): umask,
            (_write_search_path, None): list(sys.path),
            (self._write_directory, None): self._directory.get_changed_path(),
        }
        for name, value in self._variables.list_task_assignments().items():
            settings[_write_variable, name] = (value,)
        for logger_name, level in process_settings.logging_levels.items():
            if logger_name:  # The root's level is an option of `logging`.
                settings[_write_level, logger_name] = level
        # In a thread pool, another thread's `with` block would count as a lasting change.
        if has_options and threading.current_thread() is threading.main_thread():
            changed_options = self._options.snapshot.read_changed_options()
            for library_name, (initial_options, options) in changed_options.items():
                if get_option_access(library_name).can_change_results(initial_options, options):
                    settings[self._write_options, library_name] = (options,)
        return settings

    def count_accesses(self) -> dict[SettingKey, int]:
        """Only the accesses of variables can be observed."""
        counts = self._variables.access_counts.copy()
        return {(_write_variable, os.fsencode(name)): count for name, count in counts.items()}

    def _write_directory(self, _: None, path: bytes | None) -> None:
        if path is None:
            self._directory.enter_directory()
        else:
            os.chdir(path)

    def _write_options(self, library_name: str, options: tuple[Any] | None) -> None:
        self._options.snapshot.write_options(library_name, *options or ())


def _write_umask(_: None, umask: int) -> None:
    os.umask(umask)


def _write_search_path(_: None, entries: list[str]) -> None:
    sys.path[:] = entries


def _write_variable(name: bytes, value: tuple[bytes | None]) -> None:
    assign_variables({os.fsdecode(name): None if value[0] is None else os.fsdecode(value[0])})


def _write_level(logger_name: str, level: int | None) -> None:
    logging.getLogger(logger_name).setLevel(level or logging.NOTSET)
