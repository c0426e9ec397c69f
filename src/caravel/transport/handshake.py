"""Mutual HMAC challenge-response in a fixed binary layout, without I/O.

    client -> server   hello:     magic, version, role, channel, name, credential ID, nonce
    server -> client   challenge: magic, version, status, nonce, server proof
    client -> server   client proof, directly followed by the first message

Each proof covers the hello and the challenge header, so it is valid for one connection only.
The magic and the version keep their offsets in every protocol version.
"""

import enum
import hmac
import os
import struct
from typing import get_args

from caravel.protocol.errors import AuthenticationError, IncompatibleVersionError
from caravel.protocol.limits import MAX_USER_NAME_SIZE
from caravel.transport.credentials import CREDENTIAL_ID_LENGTH, Principal, Role

# Increment on any incompatible change to the handshake, the framing or a message.
PROTOCOL_VERSION = 6

# It differs from the first byte of a TLS record, a hello, a bulk stream and a blob connection.
NOISE_PREFIX = b"E"
WRONG_SECRET_REASON = (
    "the secret does not match the node's; check that the cluster file is this cluster's"
)

MAX_CHANNEL_SIZE = 24
SHARD_SEPARATOR = "/"
PROOF_SIZE = 32
_NONCE_SIZE = 16
# The two magics differ, so a socket that connected to itself is not mistaken for a node.
_HELLO_MAGIC = b"CRV>"
_CHALLENGE_MAGIC = b"CRV<"
_ROLES: tuple[Role, ...] = get_args(Role)

_PREFIX = struct.Struct("!4sH")
_HELLO = struct.Struct(
    f"!4sHB{MAX_CHANNEL_SIZE}s{MAX_USER_NAME_SIZE}s{CREDENTIAL_ID_LENGTH}s{_NONCE_SIZE}s"
)
_CHALLENGE_HEADER = struct.Struct(f"!4sHB{_NONCE_SIZE}s")
HELLO_SIZE = _HELLO.size
CHALLENGE_SIZE = _CHALLENGE_HEADER.size + PROOF_SIZE
VERSION_REFUSAL = _PREFIX.pack(_CHALLENGE_MAGIC, PROTOCOL_VERSION)


class Status(enum.IntEnum):
    ACCEPTED = 0
    UNKNOWN_CHANNEL = 1
    ROLE_REFUSED = 2
    REVOKED = 3
    OTHER_SHARD = 4


_REFUSAL_REASONS = {
    Status.UNKNOWN_CHANNEL: "it does not serve this channel; check the address",
    Status.ROLE_REFUSED: "this role may not use the channel; use the nodes' cluster file",
    Status.REVOKED: "the credential is revoked; ask an administrator for a new cluster file",
}


def get_shard_channel(channel: str, shard_index: int) -> str:
    """Name `channel` of one shard. The proofs cover the name, so no other shard can answer."""
    return f"{channel}{SHARD_SEPARATOR}{shard_index}"


def encode_hello(principal: Principal, channel: str) -> bytes:
    return _HELLO.pack(
        _HELLO_MAGIC,
        PROTOCOL_VERSION,
        _ROLES.index(principal.role),
        channel.encode(),
        principal.name.encode(),
        principal.credential_id.encode(),
        os.urandom(_NONCE_SIZE),
    )


def decode_hello(data: bytes) -> tuple[Principal, str] | None:
    """Return the claimed principal and the channel, or None while `data` is incomplete."""
    if not _is_complete(data, _HELLO_MAGIC, HELLO_SIZE):
        return None
    _, _, role_index, channel, name, credential_id, _ = _HELLO.unpack(data)
    try:
        principal = Principal(
            name.rstrip(b"\0").decode(), _ROLES[role_index], credential_id.rstrip(b"\0").decode()
        )
        return principal, channel.rstrip(b"\0").decode()
    except (IndexError, UnicodeDecodeError):
        raise ConnectionError("the peer sent a malformed hello") from None


def encode_challenge(secret: bytes, hello: bytes, status: Status) -> tuple[bytes, bytes]:
    """Return the challenge that answers `hello`, and the proof that the client must send."""
    nonce = os.urandom(_NONCE_SIZE)
    header = _CHALLENGE_HEADER.pack(_CHALLENGE_MAGIC, PROTOCOL_VERSION, status, nonce)
    server_proof, client_proof = _compute_proofs(secret, hello + header)
    return header + server_proof, client_proof


def answer_challenge(secret: bytes, hello: bytes, data: bytes) -> bytes | None:
    """Verify the server and return the client proof, or None while `data` is incomplete."""
    if not _is_complete(data, _CHALLENGE_MAGIC, CHALLENGE_SIZE):
        return None
    header = data[:-PROOF_SIZE]
    server_proof, client_proof = _compute_proofs(secret, hello + header)
    if not hmac.compare_digest(server_proof, data[-PROOF_SIZE:]):
        raise AuthenticationError(WRONG_SECRET_REASON)
    status = _CHALLENGE_HEADER.unpack(header)[2]
    if status == Status.OTHER_SHARD:
        # Not an `AuthenticationError`, which ends a request: another address can be the right one.
        raise ConnectionRefusedError("the node is not a replica of the requested shard")
    if status != Status.ACCEPTED:
        raise AuthenticationError(f"the node refused the connection: {_REFUSAL_REASONS[status]}")
    return client_proof


def _compute_proofs(secret: bytes, transcript: bytes) -> tuple[bytes, bytes]:
    return (
        hmac.digest(secret, b"server" + transcript, "sha256"),
        hmac.digest(secret, b"client" + transcript, "sha256"),
    )


def _is_complete(data: bytes, expected_magic: bytes, expected_size: int) -> bool:
    if len(data) < _PREFIX.size:
        return False
    magic, version = _PREFIX.unpack_from(data)
    if magic != expected_magic:
        raise ConnectionError("the peer does not use the Caravel protocol")
    if version != PROTOCOL_VERSION:
        raise IncompatibleVersionError(
            f"the peer has protocol_version={version} and this process has "
            f"protocol_version={PROTOCOL_VERSION}; install the same Caravel release on both"
        )
    if len(data) > expected_size:
        raise ConnectionError("the peer sent data before the handshake completed")
    return len(data) == expected_size
