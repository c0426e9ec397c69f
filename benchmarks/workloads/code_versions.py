"""Gives the users of the mix different versions of the module that defines their tasks."""

import contextlib
import dataclasses
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks.workloads.arrivals import Arrival


@contextlib.contextmanager
def assign_code_versions(
    arrivals: list[Arrival], version_count: int, source_module_name: str
) -> Iterator[list[Arrival]]:
    """Yield `arrivals` with one of `version_count` local modules per user, assigned round-robin."""
    users = dict.fromkeys(arrival.user for arrival in arrivals)
    module_names = {user: f"functions_v{index % version_count}" for index, user in enumerate(users)}
    source = Path(__file__).with_stem(source_module_name).read_text()
    with tempfile.TemporaryDirectory(prefix="caravel-code-versions-") as directory:
        for module_name in set(module_names.values()):
            Path(directory, f"{module_name}.py").write_text(f"{source}VERSION = {module_name!r}\n")
        sys.path.append(directory)  # Spawned client processes inherit `sys.path`.
        try:
            yield [
                dataclasses.replace(arrival, module_name=module_names[arrival.user])
                for arrival in arrivals
            ]
        finally:
            sys.path.remove(directory)
