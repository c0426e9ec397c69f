"""A template: a process that has imported installed packages, and forks on request.

The fork reads the request, so a template never sees the variables of its descendants.
"""

import contextlib
import gc
import importlib
import os
import select
import signal
import socket
import sys
import time
import traceback
from typing import NoReturn

import msgspec

from caravel.executor.heap import measure_process_size
from caravel.executor.package_directory import activate_package_directory
from caravel.executor.templates.fork_safety import ForkSafetyCheck
from caravel.executor.templates.import_variables import VariableRecorder
from caravel.executor.templates.sockets import open_listener
from caravel.executor.templates.spawner import run_spawner
from caravel.executor.templates.unseeded_generators import unseeded_generators
from caravel.protocol.template_messages import (
    ForkTemplate,
    ImportStarted,
    TemplateReady,
    TemplateStarted,
    encode_line,
)

# After this much import time a fork becomes a template, which other sets of modules can share.
_MIN_IMPORT_DURATION_S = 0.15


def run_root_template(listener: socket.socket, connection: socket.socket) -> NoReturn:
    """Run the template that has imported nothing and, in forks, all of its descendants."""
    socket_directory = os.path.dirname(listener.getsockname())
    try:
        os.setpgid(0, 0)
        with open(os.devnull, "rb") as null_file:
            os.dup2(null_file.fileno(), sys.stdin.fileno())
        while fork_connection := _fork_on_request(listener, connection):
            connection = fork_connection
            connection.sendall(encode_line(TemplateStarted(os.getpid())))
            with connection.makefile("rb") as file:
                request = msgspec.json.decode(file.readline(), type=ForkTemplate)
            listener = open_listener(request.path)
            if request.is_spawner:
                run_spawner(listener, connection, request.settings)
            connection.sendall(encode_line(_import_modules(request, connection)))
    except (ConnectionError, msgspec.DecodeError):
        pass  # The registry has exited.
    except BaseException:
        # The fork server's stop removes this directory, and can come before a template's `bind`.
        if os.path.isdir(socket_directory):
            traceback.print_exc()
    finally:
        os._exit(0)


def _fork_on_request(listener: socket.socket, connection: socket.socket) -> socket.socket | None:
    """Return its own connection in each fork, and None here when `connection` closes."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    poller = select.poll()
    poller.register(listener, select.POLLIN)
    poller.register(connection, select.POLLIN)
    with listener, connection:
        while connection.fileno() not in dict(poller.poll()):
            # After an error the registry sees a closed connection.
            with contextlib.suppress(OSError), listener.accept()[0] as fork_connection:
                if os.fork() == 0:
                    os.setpgid(0, 0)
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    return fork_connection.dup()
    return None


def _import_modules(request: ForkTemplate, connection: socket.socket) -> TemplateReady:
    """Exit if an import makes this process unusable. The registry then leaves it to executors."""
    for variable_name, value in request.variables:
        if value is None:
            os.environb.pop(variable_name, None)
        else:
            os.environb[variable_name] = value
    time.tzset()
    activate_package_directory(request.settings.package_directory)
    initial_size = measure_process_size()
    deadline = time.monotonic() + _MIN_IMPORT_DURATION_S
    recorder, safety_check = VariableRecorder(), ForkSafetyCheck()
    # Imports create almost no garbage. Dask would record `gc.disable()`, and restore it in tasks.
    threshold = gc.get_threshold()[0]
    gc.set_threshold(0)
    for name in request.module_names:
        if name in sys.modules:
            continue
        connection.sendall(encode_line(ImportStarted(name)))
        with recorder.record_reads(), unseeded_generators.record_generators():
            is_usable = _import_module(name)
        if not (is_usable and unseeded_generators.can_reseed and safety_check.is_fork_safe()):
            os._exit(1)
        if time.monotonic() >= deadline:
            break
    gc.freeze()
    if not gc.get_threshold()[0]:  # Otherwise an import has chosen its own.
        gc.set_threshold(threshold)
    added_size = measure_process_size() - initial_size
    return TemplateReady(frozenset(sys.modules), recorder.get_names(), added_size)


def _import_module(name: str) -> bool:
    """Return False if the import failed partway."""
    module_count = len(sys.modules)
    try:
        importlib.import_module(name)
    except BaseException as error:
        return isinstance(error, ModuleNotFoundError) and len(sys.modules) == module_count
    return True
