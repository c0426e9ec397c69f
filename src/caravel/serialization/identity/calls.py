"""The key of a call: a digest of its function, globals, modules, context and arguments."""

import functools
import hashlib
import marshal
import re
import sys
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_PACKED_LITERAL_SIZE
from caravel.serialization.arguments.decoder import INDIRECT_FORMAT, Location
from caravel.serialization.arguments.previews import load_without_code
from caravel.serialization.context.record import ClientContext
from caravel.serialization.identity.pickles import PickleHasher
from caravel.serialization.modules.stored_environment import (
    ENVIRONMENT_VERSION,
    EnvironmentSpec,
    StoredSetup,
    decode_environment,
)
from caravel.serialization.task_state.stored_function import decode_function

_MARSHAL_VERSION = 2  # Later versions record which equal objects are identical.
_VARIABLE_ACCESS_NAMES = frozenset({"environ", "environb", "expandvars", "getenv", "getenvb"})
_SET_OR_CODE = re.compile(rb"[\x8f\x91]\x94|_create_code")  # Other pickles need no parsing.
_TOOL_VARIABLE = re.compile(rb"_$|OLDPWD$|PYTEST_|PYTHON")


class CallHasher:
    """A blob that `blobs` lacks raises `KeyError`. It reads no blob that is one large literal."""

    def __init__(self, blobs: Mapping[BlobId, bytes]) -> None:
        self._blobs = blobs
        self.compute_call_key = functools.cache(self._compute_call_key)  # Most are in both runs.
        self._hash_code = functools.cache(self._compute_code_digest)
        self._load_environment = functools.cache(self._read_environment)
        self._hash_literal = functools.cache(_compute_literal_digest)

    def _compute_call_key(
        self,
        function_blob_id: BlobId,
        environment_blob_id: BlobId | None,
        arguments: bytes,
        literal_blob_ids: tuple[BlobId, ...],
    ) -> bytes:
        argument_format, expressions, keyword_names = load_without_code(arguments)
        if argument_format == INDIRECT_FORMAT:
            data = self._read_location(expressions, literal_blob_ids)
            _, expressions, keyword_names = load_without_code(data)
        self._argument_names = frozenset[str]()  # Those that the code in the arguments mentions.
        first_indices: dict[int, int] = {}  # Two arguments may be one object.
        for index, item in enumerate(expressions[:]):
            if type(item) is tuple and type(item[0]) is not int:
                expressions[index] = self._hash_expression(literal_blob_ids, *item)
                if (first_index := first_indices.setdefault(id(item), index)) != index:
                    expressions[index] = {first_index}
        code_digest = self._hash_code(function_blob_id, environment_blob_id, self._argument_names)
        content = code_digest, expressions, keyword_names
        return hashlib.sha256(marshal.dumps(content, _MARSHAL_VERSION)).digest()[:16]

    def _hash_expression(
        self, blob_ids: Sequence[BlobId], location: Location, references: list[Any] | None = None
    ) -> object:
        """The position of a literal in the run's blobs depends on the other tasks."""
        if isinstance(location, tuple) and location[2] > MAX_PACKED_LITERAL_SIZE:
            digest = blob_ids[location[0]]
        else:
            data = self._read_location(location, blob_ids)
            digest, code_names = self._hash_literal(data, references is None)
            self._argument_names |= code_names
        return digest, references and [
            item if isinstance(item, int) else self._hash_expression(blob_ids, item)
            for item in references
        ]

    def _read_location(self, location: Location, blob_ids: Sequence[BlobId]) -> bytes:
        if isinstance(location, bytes):
            return location
        position, offset, size = location
        return self._blobs[blob_ids[position]][offset : offset + size]

    def _compute_code_digest(
        self, function_id: BlobId, environment_id: BlobId | None, argument_names: frozenset[str]
    ) -> bytes:
        if environment_id is None or (stored := decode_function(self._blobs[function_id])) is None:
            return function_id  # It is from before 0.3.0, and equals no later function.
        environment, environment_digest = self._load_environment(environment_id)
        if environment.version != ENVIRONMENT_VERSION:
            return function_id  # Its pickle lacks the classes of local modules.
        hasher = PickleHasher()
        buffers = [
            item if isinstance(item, bytes) else self._read_buffer(stored.literal_blob_ids, *item)
            for item in stored.buffers
        ]
        digest = hasher.hash_pickle(stored.pickle, buffers)
        if not _VARIABLE_ACCESS_NAMES.isdisjoint(
            hasher.code_names | argument_names | hasher.strings
        ):
            # It may compute the name of a variable that has been set since, and did not travel.
            names = environment.context.private_variable_names or ()
            digest += ascii([name for name in names if not _TOOL_VARIABLE.match(name)]).encode()
        digest += environment_digest + ascii(stored.module_names).encode()
        return hashlib.sha256(digest).digest()

    def _read_buffer(self, blob_ids: list[BlobId], position: int, start: int, stop: int) -> bytes:
        if stop - start > MAX_PACKED_LITERAL_SIZE:
            return b"%s:%d:%d" % (blob_ids[position], start, stop)
        return self._blobs[blob_ids[position]][start:stop]

    def _read_environment(self, blob_id: BlobId) -> tuple[EnvironmentSpec, bytes]:
        """Return the environment, and the digest of what can affect a task. New fields count."""
        spec = decode_environment(self._blobs[blob_id])
        remainder = msgspec.structs.replace(
            spec,
            context=normalize_context(spec.context),
            modules={
                name: spec.modules[name] for item in spec.setups for name in item.module_names
            },
            setups=[self._normalize_setup(item) for item in spec.setups],
            unsent_module_names=[],
            preloaded_modules=(),
            search_paths=[],
            computes_call_keys=False,
        )
        return spec, hashlib.sha256(msgspec.msgpack.encode(remainder)).digest()

    def _normalize_setup(self, setup: StoredSetup) -> StoredSetup:
        stored = decode_function(setup.function)
        assert stored is not None
        buffers = [item for item in stored.buffers if isinstance(item, bytes)]
        digest = PickleHasher().hash_pickle(stored.pickle, buffers)
        return msgspec.structs.replace(setup, function=digest)


def normalize_context(context: ClientContext) -> ClientContext:
    """Return the form in which two contexts are compared."""
    package_names = {name.partition(".")[0] for name in context.imported_modules}
    return msgspec.structs.replace(
        context,
        imported_modules=tuple(sorted(package_names - sys.stdlib_module_names - {"caravel"})),
        # They differ between shells, so they count only for code that reads variables.
        private_variable_names=None,
        withheld_variable_names=(),
        library_options=tuple(
            (name, PickleHasher().hash_pickle(data))
            for name, data in sorted(context.library_options)
        ),
    )


def _compute_literal_digest(data: bytes, is_value: bool) -> tuple[bytes, set[str]]:
    if not _SET_OR_CODE.search(data):
        return hashlib.sha256(data).digest(), set()
    hasher = PickleHasher()
    return hasher.hash_value(data) if is_value else hasher.hash_pickle(data), hasher.code_names
