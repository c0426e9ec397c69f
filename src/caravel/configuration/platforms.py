"""Nodes need Linux with glibc. The client runs anywhere."""

import importlib
import platform
import sys
from typing import NoReturn

from caravel.protocol.errors import ConfigurationError


def can_run_nodes() -> bool:
    try:
        for module_name in ("fcntl", "uvloop"):
            importlib.import_module(module_name)
    except ImportError:
        return False
    return sys.platform == "linux" and platform.libc_ver()[0] == "glibc"


def raise_platform_error(*arguments: object, **options: object) -> NoReturn:
    """Stands for a class or a command that starts or administers nodes."""
    raise ConfigurationError(
        f"nodes and their commands need Linux with glibc, and this is {platform.platform()}; run "
        "them on such a machine, in a container or under WSL 2, and connect with a cluster file"
    )
