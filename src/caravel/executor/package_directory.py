"""Gives a template the packages that its worker has installed for a run."""

import os
import site
import sys

active_prefixes: list[str] = []
"""The directory of this process's environment with a final slash, if it has one."""


def activate_package_directory(directory: str) -> None:
    """Put `directory` before the worker's own packages, also for the processes of tasks."""
    if not directory or active_prefixes:  # A parent template has done it.
        return
    active_prefixes.append(os.path.join(directory, ""))
    # The root template has a few optional imports, such as `typing_extensions`.
    entry_names = {name.removesuffix(".py") for name in os.listdir(directory)}
    for name in [name for name in sys.modules if name.partition(".")[0] in entry_names]:
        if name.partition(".")[0] not in {"caravel", *sys.stdlib_module_names}:
            del sys.modules[name]
    for name, path in (("PYTHONPATH", directory), ("PATH", os.path.join(directory, "bin"))):
        os.environ[name] = os.pathsep.join(filter(None, [path, os.environ.get(name)]))
    own_paths = sys.path.copy()
    site.addsitedir(directory)  # It appends the directory, and those that its .pth files name.
    sys.path[:] = [*(path for path in sys.path if path not in own_paths), *own_paths]
