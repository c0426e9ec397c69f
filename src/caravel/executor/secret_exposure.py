"""Decides whether this executor may run the code of a user who lacks the cluster secret."""

import contextlib
import functools
import json
import os
import socket
from collections.abc import Sequence

import msgspec

from caravel.protocol.errors import PermissionDeniedError

EXPOSURE_VARIABLE = "CARAVEL_SECRET_EXPOSURE"
LINK_TARGETS_VARIABLE = "CARAVEL_SECRET_LINK_TARGETS"


class SecretExposure(msgspec.Struct, frozen=True):
    """The ways in which task code could read the cluster secret. It is passed as JSON."""

    isolation_error: str | None = None
    # Each is hidden by its own mount, which the kernel detaches when the file is replaced.
    covered_files: Sequence[str] = ()
    covered_directories: Sequence[str] = ()  # Likewise. Their mounts are read-only.

    def describe_exposure(self) -> str | None:
        for path in self.covered_files:
            if os.path.isfile(path):
                return f"{path} has been replaced, so task code can read it; restart the nodes"
        for path in self.covered_directories:
            with contextlib.suppress(FileNotFoundError):
                if not os.statvfs(path).f_flag & os.ST_RDONLY:
                    return f"{path} has been replaced, so task code can read it; restart the nodes"
        return self.isolation_error


def build_exposure_error(exposure: str) -> PermissionDeniedError:
    return PermissionDeniedError(
        f"the worker on host={socket.gethostname()} runs only the operator's tasks: {exposure}"
    )


@functools.cache
def get_secret_exposure() -> SecretExposure:
    """The fork server calls this before its first fork, so no run's variables can change it."""
    return SecretExposure(**json.loads(os.environ.pop(EXPOSURE_VARIABLE, "{}")))
