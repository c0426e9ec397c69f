"""Keeps the client's own secret out of its submissions."""

import base64
from typing import TYPE_CHECKING

from caravel.protocol.errors import SerializationError
from caravel.transport.credentials import Credentials

if TYPE_CHECKING:
    from caravel.graph.compiler import CompiledGraph


def refuse_own_secret(graph: "CompiledGraph", credentials: Credentials) -> None:
    """Raise if `graph` has the secret as bytes, or as the text of a cluster file."""
    plan = graph.plan
    secret_forms = credentials.secret, base64.b64encode(credentials.secret).rstrip(b"=")
    blobs = *plan.inline_blobs.values(), *graph.stored_blobs.values()
    for data in (plan.arguments, plan.metadata, *blobs):
        if any(secret in data for secret in secret_forms):
            raise SerializationError(
                "an argument, a global, a variable or a package's data file has the secret of this "
                "client's cluster file, which would be stored with the run; remove it, and give a "
                "task that must connect the path of a file from `caravel user issue`"
            )
