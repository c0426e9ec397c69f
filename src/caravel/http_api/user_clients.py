"""A client for each bearer token that is in use."""

import asyncio
import collections
import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from caravel.client.async_client import AsyncClient
from caravel.client.deadline import Deadline
from caravel.configuration.cluster_file import ClusterConfig
from caravel.http_api.tokens import decode_token
from caravel.protocol.errors import AuthenticationError, ClusterOverloadedError

# Each client has a connection to every replica of the shards that it has used.
MAX_CLIENT_COUNT = 256
MAX_UNVERIFIED_CLIENT_COUNT = 64
MAX_IDLE_DURATION_S = 60.0


@dataclasses.dataclass(eq=False)
class _Entry:
    client: AsyncClient
    is_verified: bool = False
    request_count: int = 0
    used_at: float = 0.0


class UserClients:
    """Wrong tokens have their own limit, so that they evict no other token's client."""

    def __init__(self, config: ClusterConfig, cluster_file: Path, timeout_s: float) -> None:
        self._config = config
        self._cluster_file = cluster_file
        self._timeout_s = timeout_s
        self._entries = collections.OrderedDict[str, _Entry]()  # The least recently used first.
        self._unverified_slots = asyncio.Semaphore(MAX_UNVERIFIED_CLIENT_COUNT)

    @contextlib.asynccontextmanager
    async def open_client(self, token: str) -> AsyncIterator[AsyncClient]:
        """The store checks the credential again at each request of the client."""
        if (entry := self._entries.get(token)) is None:
            entry = self._entries[token] = _Entry(self._create_client(token))
        self._entries.move_to_end(token)
        entry.request_count += 1
        try:
            if not entry.is_verified:
                await self._verify_entry(entry)
            yield entry.client
        except AuthenticationError:
            entry.is_verified = False
            raise
        finally:
            entry.request_count -= 1
            entry.used_at = time.monotonic()
            if not (entry.is_verified or entry.request_count):
                self._entries.pop(token).client.router.close()

    async def close_idle_clients_periodically(self) -> None:
        try:
            while True:
                await asyncio.sleep(MAX_IDLE_DURATION_S / 4)
                self._close_clients(len(self._entries), time.monotonic() - MAX_IDLE_DURATION_S)
        finally:
            self._close_clients(len(self._entries), time.monotonic())

    def _create_client(self, token: str) -> AsyncClient:
        credentials = decode_token(token, self._config.credentials.ca_certificate)
        return AsyncClient(replace(self._config, credentials=credentials), self._cluster_file)

    async def _verify_entry(self, entry: _Entry) -> None:
        deadline = Deadline(self._timeout_s)
        async with self._unverified_slots:
            if not entry.is_verified:
                await entry.client.router.choose_healthy_shard(0, deadline)
        if entry.is_verified:
            return
        verified_count = sum(item.is_verified for item in self._entries.values())
        if verified_count >= MAX_CLIENT_COUNT and not self._close_clients(1, time.monotonic()):
            raise ClusterOverloadedError(
                f"this server has requests of token_count={verified_count}; start another one"
            )
        entry.is_verified = True

    def _close_clients(self, max_count: int, max_used_at: float) -> bool:
        """Close the oldest clients without a request. Return whether there was one."""
        tokens = [
            token
            for token, entry in self._entries.items()
            if not entry.request_count and entry.used_at <= max_used_at
        ]
        for token in tokens[:max_count]:
            self._entries.pop(token).client.router.close()
        return bool(tokens)
