"""Keeps the client's own secret out of its submissions."""

import base64
import zlib
from typing import TYPE_CHECKING

from caravel.protocol.errors import SerializationError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.run_metadata import decode_metadata
from caravel.serialization.literals.large_bytes import contains_bytes, map_in_threads
from caravel.serialization.modules.stored_environment import decode_environment
from caravel.transport.credentials import Credentials

if TYPE_CHECKING:
    from caravel.graph.compiler import CompiledGraph

_MAX_SEARCHED_KEY_COUNT = 4096
# A secret, and the SHA-256 ID of a blob without it. A model of many runs is searched once.
_searched_keys: set[tuple[bytes, BlobId]] = set()


def refuse_own_secret(graph: "CompiledGraph", credentials: Credentials) -> None:
    """Raise if `graph` has the secret as bytes, or as the text of a cluster file."""
    plan = graph.plan
    secret_forms = credentials.secret, base64.b64encode(credentials.secret).rstrip(b"=")
    blobs = plan.inline_blobs | graph.stored_blobs
    environment_ids = filter(None, {template.environment_blob_id for template in plan.templates})
    compressed_sources = {
        module.compressed_source
        for blob_id in environment_ids
        if blob_id in blobs
        for module in decode_environment(blobs[blob_id]).modules.values()
    }
    compressed_parts = *compressed_sources, decode_metadata(plan.metadata).compressed_task_keys
    parts = map(zlib.decompress, filter(None, compressed_parts))

    def has_secret(data: bytes) -> bool:
        return any(contains_bytes(data, secret) for secret in secret_forms)

    keys = {(credentials.secret, blob_id) for blob_id in graph.stored_blobs} - _searched_keys
    new_blobs = *plan.inline_blobs.values(), *(blobs[blob_id] for _, blob_id in keys)
    if any(map_in_threads(has_secret, [plan.arguments, plan.metadata, *new_blobs, *parts])):
        raise SerializationError(
            "an argument, a global, a variable or a local package has the secret of this "
            "client's cluster file, which would be stored with the run; remove it, and give a "
            "task that must connect the path of a file from `caravel user issue`"
        )
    if len(_searched_keys) > _MAX_SEARCHED_KEY_COUNT:
        _searched_keys.clear()
    _searched_keys.update(keys)
