"""Captures the client's context at each `bind`. Importing this module starts the observation."""

import operator
import os
import sys
import threading
import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from caravel.protocol.limits import MAX_CODE_CACHE_ENTRY_COUNT
from caravel.serialization.context.client_variables import ClientVariables
from caravel.serialization.context.imported_modules import ImportedModules
from caravel.serialization.context.library_options import OptionSnapshot
from caravel.serialization.context.observed_environ import observe_environ
from caravel.serialization.context.record import ClientContext
from caravel.serialization.context.time_zone import capture_time_zone

# Comparing this dict is fast, where iterating over `os.environ` decodes each item.
_process_variables: dict[object, object] = vars(os.environ)["_data"]
_get_settings = operator.attrgetter("working_directory", "umask", "time_zone", "library_options")


class _Capture(NamedTuple):
    """A context, and the state that it was derived from."""

    context: ClientContext
    process_state: tuple[object, ...]
    variables: dict[object, object]
    options: OptionSnapshot


class _ContextTracker:
    def __init__(self) -> None:
        self._variables = ClientVariables()
        self._modules = ImportedModules()
        self._capture: _Capture | None = None
        self._context = ClientContext()
        # By `id`, an earlier context and its extension. The entry keeps that `id` in use.
        self._extensions: dict[int, tuple[ClientContext, ClientContext]] = {}
        self._umask = 0o077
        self._umask_lock = threading.Lock()
        observe_environ(self._variables)
        sys.meta_path.insert(0, self._modules)

    def capture_context(self) -> ClientContext:
        """Return the calling thread's context: the same object as long as it is unchanged."""
        try:
            directory = os.getcwdb()
        except FileNotFoundError:  # It was deleted, so relative paths fail here as well.
            directory = b""
        # `os.umask` cannot only read. Writing the last known value changes nothing.
        with self._umask_lock:
            if (umask := os.umask(self._umask)) != self._umask:
                os.umask(umask)
                self._umask = umask
        process_state = (directory, umask, time.tzname, time.timezone, len(sys.modules))
        capture = self._capture
        if (
            capture is not None
            and capture.process_state == process_state
            and capture.variables == _process_variables
            and not self._variables.is_stale
            and not capture.options.list_changed_libraries()
        ):
            return capture.context
        self._capture = None
        variables, options = _process_variables.copy(), OptionSnapshot(excluded_name="logging")
        selection = self._variables.classify_variables()
        context = ClientContext(
            imported_modules=self._modules.list_installed_modules(),
            variables=tuple(selection.exported.items()),
            machine_variables=tuple(selection.machine_variables.items()),
            private_variable_names=tuple(selection.private_names),
            withheld_variable_names=tuple(selection.withheld_names),
            working_directory=directory,
            umask=umask,
            time_zone=capture_time_zone(),
            default_option_names=tuple(options.list_default_libraries()),
            library_options=tuple(options.serialize_options(selection.private_names)),
        )
        options.publish_local_callbacks()
        if context == (previous_context := self._context):
            context = previous_context
        elif capture is not None and capture.variables == variables:
            self._record_extension(capture.context, context)
        self._context = context
        if options.is_complete:
            self._capture = _Capture(context, process_state, variables, options)
        return context

    def get_extended_context(self, context: ClientContext) -> ClientContext:
        """Add the variables and imports of later binds, so that their tasks share executors."""
        while entry := self._extensions.get(id(context)):
            context = entry[1]
        return context

    def _record_extension(self, previous_context: ClientContext, context: ClientContext) -> None:
        """Both must come from equal process environments."""
        has_same_settings = _get_settings(previous_context) == _get_settings(context)
        if has_same_settings and {*previous_context.imported_modules} <= {
            *context.imported_modules
        }:
            if len(self._extensions) >= MAX_CODE_CACHE_ENTRY_COUNT:
                self._extensions.clear()
            self._extensions[id(previous_context)] = previous_context, context

    def register_shipped_code(self, data: bytes, module_names: Iterable[str]) -> None:
        """Add the variables and modules that newly serialized code refers to."""
        module_names = list(module_names)
        self._variables.register_code(data, module_names)
        if self._modules.add_modules(module_names):
            self._capture = None


def override_variables(context: ClientContext, variables: Mapping[str, str]) -> ClientContext:
    """Apply the `environment_variables` option of a submission."""
    if not variables:
        return context
    overrides = {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}
    return msgspec.structs.replace(
        context,
        variables=tuple(sorted((dict(context.variables) | overrides).items())),
        time_zone=None if "TZ" in variables else context.time_zone,
    )


_tracker = _ContextTracker()
capture_context = _tracker.capture_context
get_extended_context = _tracker.get_extended_context
register_shipped_code = _tracker.register_shipped_code
