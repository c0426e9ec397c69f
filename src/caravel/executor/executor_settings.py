"""Builds the settings that select a tree of templates."""

import contextlib
import os
import site

from caravel.protocol.template_messages import ExecutorSettings

_SITE_DIRECTORIES = [*site.getsitepackages(), site.getusersitepackages()]


def build_executor_settings(memory_share: int, cpu_count: int = 1) -> ExecutorSettings:
    # An installer adds or removes the directory of a package's metadata.
    installation_version = 0
    for directory in _SITE_DIRECTORIES:
        with contextlib.suppress(OSError):
            installation_version ^= os.stat(directory).st_mtime_ns
    return ExecutorSettings(memory_share, cpu_count, installation_version)
