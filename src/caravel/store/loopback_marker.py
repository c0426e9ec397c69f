"""Keeps a loopback cluster, which has no TLS by default, from moving to a network without it.

After a move, the cluster file equals that of `caravel init --no-tls`. The replica's directory
therefore records that its cluster was on loopback.
"""

import contextlib
import os
from pathlib import Path

from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.errors import ConfigurationError
from caravel.transport.addresses import are_loopback_shards

LOOPBACK_MARKER_NAME = "loopback-only"


def check_loopback_marker(config: ClusterConfig, directory: Path) -> None:
    path = directory / LOOPBACK_MARKER_NAME
    is_exposed = not (config.credentials.uses_tls or are_loopback_shards(config.shards))
    if is_exposed and os.path.exists(path):
        raise ConfigurationError(
            "this loopback cluster has no TLS, and `shards` now has addresses outside loopback; "
            f"turn on encryption as docs/security.md describes, or delete {path} to send "
            "unencrypted traffic"
        )


def record_loopback_marker(config: ClusterConfig, directory: Path) -> None:
    if are_loopback_shards(config.shards) and not config.credentials.uses_tls:
        with contextlib.suppress(OSError):  # It exists, or the disk is full until a later start.
            (directory / LOOPBACK_MARKER_NAME).touch(0o600, exist_ok=False)
