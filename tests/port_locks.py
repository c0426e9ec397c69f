"""Excludes ports among all test processes of a machine, whatever their network namespace.

SeaweedFS names its Unix sockets in /tmp after its ports, so two servers with one port collide even
at different addresses. The regression scripts import this module as `_port_locks`.
"""

import fcntl
import functools
import os

_locked_ports = set()  # A process does not conflict with its own record locks.


def try_lock_port(port):
    """Return whether `port` was unlocked. The lock ends with this process."""
    if port in _locked_ports:
        return False
    try:
        fcntl.lockf(_open_lock_file(), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
    except (BlockingIOError, PermissionError):  # See lockf(3) for both codes.
        return False
    _locked_ports.add(port)
    return True


@functools.cache
def _open_lock_file():
    return os.open(f"/tmp/caravel-test-ports-{os.getuid()}.lock", os.O_RDWR | os.O_CREAT, 0o600)
