"""Decides which clients get a spawner of their own. See journal/executor-start.md."""

import contextlib
import os
import socket

from caravel.executor.templates.sockets import open_listener
from caravel.executor.templates.spawn_requests import get_client_socket_path
from caravel.executor.templates.spawner_policy import SpawnerPolicy

# After a spawner has failed to load the client's code, the next one probably fails too.
_RETRY_START_COUNT = 256
_MAX_COUNTED_CLIENT_COUNT = 4096


class ClientSpawners:
    """Those that one process of a template's spawner has forked."""

    def __init__(self, template_socket_path: str, max_count: int, policy: SpawnerPolicy) -> None:
        self._template_socket_path = template_socket_path
        self._max_count = max_count
        self._policy = policy
        self._start_counts: dict[bytes, int] = {}
        self.client_digests: dict[int, bytes] = {}  # By process ID.

    def has_spawner(self, client_digest: bytes) -> bool:
        """A clone may have forked it."""
        return os.access(self._get_path(client_digest), os.F_OK)

    def count_start(self, client_digest: bytes) -> socket.socket | None:
        """Return the listener of a spawner that the client shall now get."""
        if len(self._start_counts) >= _MAX_COUNTED_CLIENT_COUNT:
            self._start_counts.clear()
        count = self._start_counts[client_digest] = self._start_counts.get(client_digest, 0) + 1
        if (
            count < self._policy.get_client_start_count()
            or len(self.client_digests) >= self._max_count
        ):
            return None
        try:
            return open_listener(self._get_path(client_digest))
        except OSError:  # A clone has just forked one.
            return None

    def _get_path(self, client_digest: bytes) -> str:
        return get_client_socket_path(self._template_socket_path, client_digest)

    def handle_exit(self, pid: int, exit_code: int) -> None:
        if (client_digest := self.client_digests.pop(pid, None)) is not None:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self._get_path(client_digest))
            self._start_counts[client_digest] = -_RETRY_START_COUNT if exit_code else 0
