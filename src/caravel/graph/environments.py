"""Builds the environments of a run: one for each context in which its tasks were bound."""

import functools
import os
import sys
from collections.abc import Iterable

from caravel.protocol.errors import GraphError
from caravel.serialization.modules.import_graph import ImportClosure
from caravel.serialization.modules.locations import is_local_path
from caravel.serialization.modules.package_data import (
    DATA_ACCESS_NAMES,
    METADATA_ACCESS_NAMES,
    collect_distributions,
    collect_package_data,
)
from caravel.serialization.modules.stored_environment import (
    EnvironmentSpec,
    initializing_module_names,
)
from caravel.serialization.task_state.capture import FunctionCapture

# Code with these names may set a variable that a later import reads.
_VARIABLE_ACCESS_NAMES = frozenset({"environ", "putenv"})


def build_environment(captures: Iterable[FunctionCapture]) -> EnvironmentSpec:
    """Return the environment without a context. The state of functions is not part of it."""
    if initializing_module_names:
        raise GraphError(
            f"the top-level code of module {min(initializing_module_names)!r} submits a run, so "
            "every worker would submit it again; move the submission into a function"
        )
    ImportClosure.submission_count += 1
    collectors = [capture.collector for capture in captures]
    sources = {name: source for item in collectors for name, source in item.sources.items()}
    function_paths = {code_paths for item in collectors for code_paths in item.code_paths}
    preloaded_names = {
        name
        for item in function_paths
        if item.names.isdisjoint(_VARIABLE_ACCESS_NAMES)
        for name in item.imported_names
        if name.partition(".")[0] not in sources and not name.endswith("*")
    }
    names = set().union(*(item.names for item in function_paths))
    imported_names = set().union(*(item.code_paths.imported_names for item in sources.values()))
    has_metadata = not METADATA_ACCESS_NAMES.isdisjoint(names | imported_names)
    return EnvironmentSpec(
        modules={name: sources[name].module for name in sorted(sources)},
        preloaded_modules=tuple(sorted(preloaded_names)),
        search_paths=_select_local_paths(*map(os.path.abspath, sys.path)) if sources else [],
        package_data=collect_package_data(sources) if names & DATA_ACCESS_NAMES else [],
        distributions=collect_distributions() if has_metadata else [],
    )


@functools.lru_cache(1)
def _select_local_paths(*paths: str) -> list[bytes]:
    return [os.fsencode(path) for path in paths if is_local_path(path)]
