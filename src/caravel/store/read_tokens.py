"""Lets a replica authorize a user's blob read without a lookup of the run.

A follower can lag behind the leader that reported the run as final, so a lookup could fail there.
"""

import hmac

import msgspec

from caravel.protocol.client_messages import RunResult
from caravel.protocol.identifiers import BlobId
from caravel.transport.credentials import Principal


def create_read_token(cluster_secret: bytes, principal: Principal, blob_id: BlobId) -> bytes:
    """Return the proof that `principal`, and nobody else, may read `blob_id`."""
    message = b"read\0" + principal.name.encode() + b"\0" + blob_id
    return hmac.digest(cluster_secret, message, "sha256")[:16]


def add_read_tokens(cluster_secret: bytes, principal: Principal, result: RunResult) -> RunResult:
    """Return a copy of `result`, which `principal` may read, with a token per stored output."""
    read_tokens = {
        output.task_index: create_read_token(
            cluster_secret, principal, output.get_blob_id(result.info.id)
        )
        for output in result.outputs
        if output.is_stored
    }
    return msgspec.structs.replace(result, read_tokens=read_tokens)


def may_read_blob(
    cluster_secret: bytes, principal: Principal, blob_id: BlobId, read_token: bytes
) -> bool:
    return principal.role != "user" or hmac.compare_digest(
        read_token, create_read_token(cluster_secret, principal, blob_id)
    )
