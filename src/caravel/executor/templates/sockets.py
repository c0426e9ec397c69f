"""The Unix sockets in the fork server's private directory."""

import os
import socket

# The kernel lowers this to `net.core.somaxconn`. `socket.SOMAXCONN` is 128 in some builds.
BACKLOG = 65_535


def generate_socket_path(directory: str) -> str:
    """A worker may still have the path of an earlier process, so none is used twice."""
    return os.path.join(directory, os.urandom(6).hex())


def open_listener(path: str) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX)
    try:
        listener.bind(path)
    except OSError:
        listener.close()
        raise
    listener.listen(BACKLOG)
    return listener


def get_peer_pid(connection: socket.SocketType) -> int:
    # The first field of the credentials is the process ID.
    return connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
