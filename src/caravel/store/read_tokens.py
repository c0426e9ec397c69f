"""Lets a replica authorize a user's blob read without a lookup of the run.

A follower can lag behind the leader that reported the run as final, so a lookup could fail there.
"""

import functools
import hmac
import itertools
from collections.abc import Callable

import msgspec

from caravel.protocol.blob_messages import READ_TOKEN_SIZE
from caravel.protocol.blob_pins import resolve_blob_id
from caravel.protocol.blob_stripes import split_blob_id
from caravel.protocol.client_messages import RunResult, SubmitRun
from caravel.protocol.errors import PermissionDeniedError
from caravel.protocol.identifiers import BlobId
from caravel.transport.credentials import Principal


def create_read_token(cluster_secret: bytes, principal: Principal, blob_id: BlobId) -> bytes:
    """Return the proof that `principal`, and nobody else, may read `blob_id`."""
    message = b"read\0" + principal.name.encode() + b"\0" + resolve_blob_id(blob_id)
    return hmac.digest(cluster_secret, message, "sha256")[:READ_TOKEN_SIZE]


def create_output_token(
    issue_token: Callable[[BlobId], bytes], blob_id: BlobId, size: int
) -> bytes:
    """Return a read token per stripe, then the proof of `size` that an import needs."""
    size_proof = issue_token(blob_id + size.to_bytes(8))  # That is no blob's ID.
    return b"".join(map(issue_token, split_blob_id(blob_id))) + size_proof


def add_read_tokens(cluster_secret: bytes, principal: Principal, result: RunResult) -> RunResult:
    """Return a copy of `result`, which `principal` may read, with a token per stored output."""
    issue_token = functools.partial(create_read_token, cluster_secret, principal)
    read_tokens = {
        output.task_index: create_output_token(
            issue_token, output.get_blob_id(result.info.id), output.size
        )
        for output in result.outputs
        if output.is_stored
    }
    return msgspec.structs.replace(result, read_tokens=read_tokens)


def require_plan_tokens(cluster_secret: bytes, principal: Principal, request: SubmitRun) -> None:
    """A run may read the blobs of its plan, so knowing an ID must not be enough to list it."""
    tokens = itertools.chain(request.read_tokens, itertools.repeat(b""))
    for blob_id, token in zip(request.plan.stored_blob_ids, tokens, strict=False):
        if not may_read_blob(cluster_secret, principal, blob_id, token):
            raise PermissionDeniedError(
                f"user={principal.name!r} has not uploaded blob_id={blob_id[:64].hex()}"
            )


def may_read_blob(
    cluster_secret: bytes, principal: Principal, blob_id: BlobId, read_token: bytes
) -> bool:
    return principal.role != "user" or hmac.compare_digest(
        read_token[:READ_TOKEN_SIZE], create_read_token(cluster_secret, principal, blob_id)
    )
