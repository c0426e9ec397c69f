"""Builds the settings that select a tree of templates."""

import contextlib
import os
import site

from caravel.protocol.limits import MAX_TEMPLATE_MODULE_COUNT
from caravel.protocol.template_messages import ExecutorSettings, SpawnerRequest

_SITE_DIRECTORIES = [*site.getsitepackages(), site.getusersitepackages()]
_MOST_COMMON_MODULE_NAMES = ("numpy",)


def build_executor_settings(memory_share: int, cpu_count: int = 1) -> ExecutorSettings:
    # An installer adds or removes the directory of a package's metadata.
    installation_version = 0
    for directory in _SITE_DIRECTORIES:
        with contextlib.suppress(OSError):
            installation_version ^= os.stat(directory).st_mtime_ns
    return ExecutorSettings(memory_share, cpu_count, installation_version)


def predict_first_request(memory_share: int, module_names: tuple[str, ...] = ()) -> SpawnerRequest:
    """`module_names` are those of the first client, if it is known. A wrong guess is never used."""
    module_names = module_names[:MAX_TEMPLATE_MODULE_COUNT] or _MOST_COMMON_MODULE_NAMES
    return SpawnerRequest(build_executor_settings(memory_share), module_names)
