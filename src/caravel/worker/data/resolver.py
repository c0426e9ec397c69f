"""Host name resolution that never blocks the event loop."""

import asyncio
import contextlib
import ipaddress
import socket

from caravel.protocol.limits import MAX_RESOLVED_HOST_COUNT

_CACHE_DURATION_S = 600.0


class HostResolver:
    def __init__(self, family: socket.AddressFamily) -> None:
        self._family = family
        self._loop = asyncio.get_running_loop()
        self._ip_addresses: dict[str, str | None] = {}
        self._expiry_time = 0.0
        self._tasks: set[asyncio.Task[None]] = set()

    def get_ip_address(self, host: str) -> str | None:
        """Return the IP address of `host`, or None until a background lookup has succeeded."""
        if self._ip_addresses.get(host) == host:  # A literal address cannot become stale.
            return host
        now = self._loop.time()
        if now > self._expiry_time or len(self._ip_addresses) > MAX_RESOLVED_HOST_COUNT:
            self._ip_addresses.clear()
            self._expiry_time = now + _CACHE_DURATION_S
        if host not in self._ip_addresses:
            try:
                self._ip_addresses[host] = str(ipaddress.ip_address(host))
            except ValueError:
                self._ip_addresses[host] = None
                task = self._loop.create_task(self._resolve_host(host))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
        return self._ip_addresses[host]

    async def _resolve_host(self, host: str) -> None:
        with contextlib.suppress(OSError):
            entries = await self._loop.getaddrinfo(host, None, family=self._family)
            self._ip_addresses[host] = str(entries[0][4][0])
