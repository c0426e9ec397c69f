"""Decides whose code may run in this process, or in its tasks, when they read a run's values."""

import asyncio
import os
from collections.abc import Callable, Iterable
from typing import Any

import msgspec
from msgspec.structs import replace

from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.protocol.client_messages import RunInfo
from caravel.protocol.errors import PermissionDeniedError, SerializationError
from caravel.protocol.identifiers import RunId
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.protocol.run_metadata import decode_metadata, encode_metadata, remove_code
from caravel.protocol.tasks import OutputReference

TRUSTED_USERS_VARIABLE = "CARAVEL_TRUSTED_USERS"

# The runs that this process has submitted with `user=`, and their retries. They have its own code.
delegated_run_ids: set[RunId] = set()


class UntrustedValueError(SerializationError):
    """A value of an untrusted user is not plain data."""


class ValueLoader(msgspec.Struct, frozen=True):
    """Loads the outputs, exceptions and result shape of one run."""

    run_id: RunId
    owner: str
    reader: str

    @property
    def is_trusted(self) -> bool:
        if self.owner == self.reader or self.run_id in delegated_run_ids:
            return True
        names = os.environ.get(TRUSTED_USERS_VARIABLE, "").split(",")
        return self.owner in map(str.strip, names)

    def load_value(self, data: bytes | memoryview) -> Any:
        from caravel.serialization.values import deserialize_value

        if self.is_trusted:
            return deserialize_value(data)
        from caravel.serialization.restricted.file_handles import load_without_file_handles

        return self._load_untrusted_value(load_without_file_handles, data)

    def check_value(self, data: bytes | memoryview) -> None:
        """Raise unless an ordinary load of `data`, such as an executor's, is safe."""
        from caravel.serialization.restricted.loader import load_restricted_value

        if not self.is_trusted:
            self._load_untrusted_value(load_restricted_value, data)

    def _load_untrusted_value(self, load: Callable[[Any], Any], data: bytes | memoryview) -> Any:
        try:
            return load(data)
        except ImportError:
            raise
        except Exception as error:
            reason = f"{ascii(str(error))[1:-1]:.300}"
            raise UntrustedValueError(self.describe_refusal(reason)) from None

    def describe_refusal(self, reason: str) -> str:
        return (
            f"a value of run {self.run_id} of user={self.owner!r} is not plain data "
            f"({reason}), so loading it could run that user's code. For "
            "instances of your own classes, import their module first. To trust that user "
            f"with your account, add {self.owner!r} to the comma-separated names in the "
            f"environment variable {TRUSTED_USERS_VARIABLE}"
        )

    def restrict_metadata(self, metadata: bytes) -> bytes:
        """Keep of an untrusted run's definitions only the names of this process's data classes."""
        if self.is_trusted or not metadata:
            return metadata
        from caravel.serialization.restricted.reader_classes import find_token_class

        decoded = remove_code(decode_metadata(metadata))
        tokens = list(filter(find_token_class, decoded.class_tokens))
        names = [name for name in decoded.local_class_names if find_token_class(f"{name}--")]
        return encode_metadata(replace(decoded, class_tokens=tokens, local_class_names=names))


def require_readable_output(run_id: RunId, output: OutputReference) -> None:
    """The store withholds the data of such a result from other users."""
    if output.has_globals and not output.is_durable:
        raise PermissionDeniedError(
            f"the output of task_index={output.task_index} of run {run_id} holds a function or "
            "method with the globals that it reads, which only the run's owner and admins may "
            "read; ask the owner to return data, or instances of top-level classes"
        )


def create_value_loader(router: ShardRouter, info: RunInfo) -> ValueLoader:
    return ValueLoader(info.id, info.get_code_owner(), router.credentials.principal.name)


async def check_imported_outputs(
    router: ShardRouter, info: RunInfo, outputs: Iterable[ImportedOutput], deadline: Deadline
) -> None:
    """Raise unless the tasks of a new run, and its readers, can safely load `outputs` of `info`.

    The new run's own code recomputes an output that is not durable.
    """
    if (loader := create_value_loader(router, info)).is_trusted:
        return
    inline_values, tokens = set(), {}
    for output in outputs:
        if output.reference.inline_data is not None:
            inline_values.add(output.reference.inline_data)
        elif output.reference.is_stored:
            tokens[output.reference.get_blob_id(info.id)] = output.read_token

    def check_values(values: Iterable[bytes | memoryview]) -> None:
        for data in values:
            loader.check_value(data)

    await asyncio.to_thread(check_values, inline_values)
    async with router.interrupt_on_deletion(info.id):
        for blob_id, token in tokens.items():
            data = await router.blob_client.read_blob(
                info.id, blob_id, deadline.remaining_s, read_token=token
            )
            await asyncio.to_thread(check_values, [data])
