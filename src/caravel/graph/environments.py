"""Builds the environments of a run: one for each context in which its tasks were bound."""

import functools
import os
import sys
from collections.abc import Iterable

from caravel.protocol.errors import GraphError
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.finalization.copy_policy import copy_policy
from caravel.serialization.modules.locations import is_local_path, list_local_modules
from caravel.serialization.modules.package_data import (
    DATA_ACCESS_NAMES,
    METADATA_ACCESS_NAMES,
    collect_distributions,
    collect_package_data,
)
from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.sources import ModuleSource, get_source
from caravel.serialization.modules.stored_environment import (
    SEMANTICS_VERSION,
    EnvironmentSpec,
    StoredSetup,
    initializing_module_names,
)
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.stored_function import decode_function

# Code with these names may set a variable that a later import reads.
_VARIABLE_ACCESS_NAMES = frozenset({"environ", "putenv"})


def build_environment(captures: Iterable[FunctionCapture]) -> EnvironmentSpec:
    """Return the environment without a context. The state of functions is not part of it."""
    if initializing_module_names:
        raise GraphError(
            f"a setup function, or a top level that it imports, submits a run in module "
            f"{min(initializing_module_names)!r}, so every executor would submit it again; move "
            "the submission out of it"
        )
    collectors = [capture.collector for capture in captures]
    sources = {name: source for item in collectors for name, source in item.sources.items()}
    stored_setups = _list_setups()
    sources |= _read_setup_sources(stored_setups)
    unsent_names = {name.partition(".")[0] for name in list_local_modules()}.union(
        *(item.unimported_names for item in collectors)
    )
    function_paths = {code_paths for item in collectors for code_paths in item.code_paths}
    preloaded_names = {
        name
        for item in function_paths
        if item.names.isdisjoint(_VARIABLE_ACCESS_NAMES)
        for name in item.imported_names
        if name.partition(".")[0] not in unsent_names and not name.endswith("*")
    }
    names = set().union(
        *(item.names.union(item.imported_names) for item in function_paths | setups.code_paths),
        *(item.module_names for item in collectors),
    )
    has_metadata = not METADATA_ACCESS_NAMES.isdisjoint(names)
    return EnvironmentSpec(
        modules={name: sources[name].module for name in sorted(sources)},
        preloaded_modules=tuple(sorted(preloaded_names)),
        search_paths=_select_local_paths(*map(os.path.abspath, sys.path)) if sources else [],
        package_data=collect_package_data(sources) if names & DATA_ACCESS_NAMES else [],
        distributions=collect_distributions() if has_metadata else [],
        setups=stored_setups,
        unsent_module_names=sorted(unsent_names - sources.keys()),
        semantics_version=SEMANTICS_VERSION,
        refuses_unsafe_copies=copy_policy.is_refusing,
        output_format_version=running_task.format_version,
    )


def _list_setups() -> list[StoredSetup]:
    stored_setups = []
    for entry in setups.entries.values():
        if isinstance(entry, Exception):
            raise entry
        stored_setups.append(entry)
    return stored_setups


def _read_setup_sources(stored_setups: list[StoredSetup]) -> dict[str, ModuleSource]:
    names = {name for item in stored_setups for name in item.module_names}
    for function in filter(None, (decode_function(item.function) for item in stored_setups)):
        names.update(function.module_names)
    return {source.name: source for source in filter(None, map(get_source, names))}


@functools.lru_cache(1)
def _select_local_paths(*paths: str) -> list[bytes]:
    return [os.fsencode(path) for path in paths if is_local_path(path)]
