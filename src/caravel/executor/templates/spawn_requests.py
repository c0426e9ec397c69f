"""A worker states its request in the abstract address of its socket. See unix(7).

`accept` returns that address, so a spawner never waits for a worker, and the spawner of a template
reads no byte of a client's code.
"""

import base64
import hashlib
import os
import socket

CLIENT_DIGEST_SIZE = 16
_NONCE_SIZE = 8
CLIENT_DIGEST = slice(1 + _NONCE_SIZE, 1 + _NONCE_SIZE + CLIENT_DIGEST_SIZE)
FUNCTION_ID = slice(CLIENT_DIGEST.stop, None)


def create_request_socket(client_digest: bytes, function_id: bytes) -> socket.socket:
    """An empty `function_id` or `client_digest` means that no spawner may load that code."""
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    connection.bind(b"\0" + os.urandom(_NONCE_SIZE) + client_digest + function_id)
    return connection


def get_client_socket_path(template_socket_path: str, client_digest: bytes) -> str:
    """Return where the client's spawner listens, if the template's spawner has forked one."""
    digest = hashlib.blake2b(os.fsencode(template_socket_path) + client_digest, digest_size=9)
    name = base64.urlsafe_b64encode(digest.digest()).decode()
    return f"{template_socket_path.rpartition('/')[0]}/{name}"
