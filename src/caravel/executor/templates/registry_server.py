"""Answers the requests of a machine's workers for spawners."""

import asyncio
import contextlib
import functools
import os
import shutil
import socket
import sys

import msgspec

from caravel.configuration.machine_capacity import get_memory_capacity
from caravel.executor.secret_exposure import get_secret_exposure
from caravel.executor.templates.handles import TemplateHandle
from caravel.executor.templates.registry import TemplateRegistry
from caravel.protocol.limits import MAX_FRAME_SIZE, TEMPLATE_MEMORY_FRACTION
from caravel.protocol.template_messages import SpawnerRequest, TemplateReady, encode_line

_EVICTION_INTERVAL_S = 1.0
_BACKLOG = 4096


def run_registry(
    listener: socket.socket, root_path: str, root_pid: int, root_connection: socket.socket
) -> None:
    """Exit when the root template exits, or when standard input closes."""
    directory = os.path.dirname(root_path)

    def exit_process() -> None:
        shutil.rmtree(directory, ignore_errors=True)
        os._exit(0)

    async def serve_requests() -> None:
        reader, writer = await asyncio.open_unix_connection(sock=root_connection)
        description = TemplateReady(frozenset(), frozenset(), 0)
        root = TemplateHandle(root_path, root_pid, reader, writer, description)
        max_size = int(get_memory_capacity() * TEMPLATE_MEMORY_FRACTION)
        registry = TemplateRegistry(root, max_size)
        asyncio.get_running_loop().add_reader(sys.stdin, exit_process)
        answer_request = functools.partial(_answer_request, registry)
        await asyncio.start_server(
            answer_request, sock=listener, limit=MAX_FRAME_SIZE, backlog=_BACKLOG
        )
        while root.is_running():
            registry.evict_templates()
            await asyncio.sleep(_EVICTION_INTERVAL_S)
        os._exit(0)  # A return would cancel pending requests, which Python 3.11 logs as errors.

    asyncio.run(serve_requests())


async def _answer_request(
    registry: TemplateRegistry, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    # After an error the worker sees a closed connection, and repeats its request.
    with contextlib.closing(writer), contextlib.suppress(OSError, msgspec.DecodeError):
        request = msgspec.json.decode(await reader.readline(), type=SpawnerRequest)
        if request.requires_isolation and get_secret_exposure().describe_exposure():
            # Imports, variables and packages can run code. The executor then declines the task.
            settings = msgspec.structs.replace(request.settings, package_directory="")
            request = SpawnerRequest(settings)
        writer.write(encode_line(await registry.find_spawner(request)))
