"""The fork server's process: forks the root template, and then runs the registry."""

# isort: off
from caravel.executor.templates import fork_handlers  # noqa: F401

# isort: on
import gc
import importlib
import os
import socket
import sys

from caravel.executor.cpu_priority import EXECUTOR_NICENESS, lower_cpu_priority
from caravel.executor.secret_exposure import get_secret_exposure
from caravel.executor.templates.asyncio_import import AsyncioImporter
from caravel.executor.templates.contiguous_heap import (
    call_with_contiguous_heap,
    restore_arena_allocator,
)
from caravel.executor.templates.sockets import generate_socket_path, open_listener


def _become_root_template(listener: socket.socket, connection: socket.socket) -> None:
    """These imports go into the contiguous heap, and run concurrently with the registry's."""
    from caravel.executor.templates.template import run_root_template

    importlib.import_module("caravel.graph.nodes")  # Shipped modules use `caravel.task`.
    sys.meta_path.insert(0, AsyncioImporter())
    # A collection writes to every tracked object, which would copy the shared pages.
    gc.freeze()
    run_root_template(listener, connection)


def main() -> None:
    listener = socket.socket(fileno=int(sys.argv.pop()))
    lower_cpu_priority(EXECUTOR_NICENESS)
    get_secret_exposure()
    root_path = generate_socket_path(os.path.dirname(listener.getsockname()))
    registry_end, root_end = socket.socketpair()
    with open_listener(root_path) as root_listener, root_end:
        if (root_pid := os.fork()) == 0:
            listener.close()
            registry_end.close()
            _become_root_template(root_listener, root_end)
    restore_arena_allocator()
    # After the fork, because `asyncio` would make every executor's fork more expensive.
    from caravel.executor.templates.registry_server import run_registry

    run_registry(listener, root_path, root_pid, registry_end)


if __name__ == "__main__":
    call_with_contiguous_heap(main)
