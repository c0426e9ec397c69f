"""A worker states its request in the abstract address of its socket. See unix(7).

`accept` returns that address, so a spawner never waits for a worker, and the spawner of a template
reads no byte of a client's code.
"""

import base64
import hashlib
import os

CODE_PREFIX = b"\0C"  # The connection carries a `LoadFunction`.
_SPAWN_PREFIX = b"\0S"  # The connection becomes that of a new executor.
CLIENT_DIGEST_SIZE = 16
_NONCE_SIZE = 8
CLIENT_DIGEST = slice(10, 10 + CLIENT_DIGEST_SIZE)
FUNCTION_ID = slice(CLIENT_DIGEST.stop, None)


def build_request_address(client_digest: bytes, function_id: bytes, has_code: bool) -> bytes:
    """An empty `function_id` or `client_digest` means that no spawner may load that code."""
    prefix = CODE_PREFIX if has_code else _SPAWN_PREFIX
    return prefix + os.urandom(_NONCE_SIZE) + client_digest + function_id


def get_client_socket_path(template_socket_path: str, client_digest: bytes) -> str:
    """Return where the client's spawner listens, if the template's spawner has forked one."""
    digest = hashlib.blake2b(os.fsencode(template_socket_path) + client_digest, digest_size=9)
    name = base64.urlsafe_b64encode(digest.digest()).decode()
    return f"{template_socket_path.rpartition('/')[0]}/{name}"
