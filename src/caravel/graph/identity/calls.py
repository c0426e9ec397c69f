"""The key of a call: a digest of its function, globals, modules, context and arguments."""

import functools
import hashlib
import marshal
import re
from collections.abc import Mapping, Sequence, Set
from typing import Any, NamedTuple

import msgspec

from caravel.protocol.identifiers import BlobId
from caravel.protocol.item_selections import (
    decode_arguments,
    has_selections,
    remove_selections,
    unpack_integers,
)
from caravel.protocol.limits import MAX_PACKED_LITERAL_SIZE
from caravel.serialization.adapters.variables import TOOL_VARIABLE
from caravel.serialization.arguments.decoder import INDIRECT_FORMAT, Location
from caravel.serialization.arguments.previews import load_without_code
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.stored_environment import (
    SEMANTICS_VERSION,
    EnvironmentSpec,
    StoredSetup,
    decode_environment,
)
from caravel.serialization.pickle_digests import PickleHasher
from caravel.serialization.pickling.columns import MARSHAL_VERSION
from caravel.serialization.task_state.stored_function import StoredFunction, decode_function

_VARIABLE_ACCESS_NAMES = frozenset({"environ", "environb", "expandvars", "getenv", "getenvb"})
_PATH_ACCESS_NAMES = frozenset(
    {"__file__", "__path__", "__spec__", "__loader__", "co_filename", "find_spec", "get_data"}
    | {"getabsfile", "getfile", "getframeinfo", "getsourcefile", "currentframe", "extract_stack"}
    | {"importlib.resources", "importlib_resources", "pkg_resources", "resources", "inspect"}
)
_SET_OR_CODE = re.compile(rb"[\x8f\x91]\x94|_create_code")  # Other pickles need no parsing.


class HashedArguments(NamedTuple):
    expressions: list[object]
    keyword_names: Sequence[str]
    code_names: frozenset[str]  # Those that the code in the arguments mentions.


class CallHasher:
    """A blob that `blobs` lacks raises `KeyError`. It reads no blob that is one large literal."""

    def __init__(self, blobs: Mapping[BlobId, bytes]) -> None:
        self._blobs = blobs
        self.compute_call_key = functools.cache(self._compute_call_key)  # Most are in both runs.
        self.hash_arguments = functools.cache(self._compute_argument_digests)
        self.hash_code = functools.cache(self._compute_code_digest)
        self.hash_function = functools.cache(self._compute_function_digest)
        self.load_environment = functools.cache(self._normalize_environment)
        self._decode_environment = functools.cache(lambda key: decode_environment(blobs[key]))
        self._hash_environment = functools.cache(self._compute_environment_digest)
        self._hash_literal = functools.cache(_compute_literal_digest)

    def _compute_call_key(
        self,
        function_blob_id: BlobId,
        environment_blob_id: BlobId | None,
        arguments: bytes,
        literal_blob_ids: tuple[BlobId, ...],
    ) -> bytes:
        expressions, keyword_names, code_names = self.hash_arguments(arguments, literal_blob_ids)
        code_digest = self.hash_code(function_blob_id, environment_blob_id, code_names)
        content: Any = code_digest, expressions, keyword_names
        if has_selections(arguments):
            content += (unpack_integers(decode_arguments(arguments).columns),)
        return hashlib.sha256(marshal.dumps(content, MARSHAL_VERSION)).digest()[:16]

    def _compute_argument_digests(
        self, arguments: bytes, literal_blob_ids: tuple[BlobId, ...]
    ) -> HashedArguments:
        argument_format, expressions, keyword_names = load_without_code(
            remove_selections(arguments)
        )
        if argument_format == INDIRECT_FORMAT:
            data = self._read_location(expressions, literal_blob_ids)
            _, expressions, keyword_names = load_without_code(data)
        self._argument_names = frozenset[str]()
        first_indices: dict[int, int] = {}  # Two arguments may be one object.
        for index, item in enumerate(expressions[:]):
            if type(item) is tuple and type(item[0]) is not int:
                expressions[index] = self._hash_expression(literal_blob_ids, *item)
                if (first_index := first_indices.setdefault(id(item), index)) != index:
                    expressions[index] = {first_index}
            elif type(item) is dict:
                expressions[index] = {
                    key: self._hash_expression(literal_blob_ids, *item[key]) for key in item
                }
        return HashedArguments(expressions, keyword_names, self._argument_names)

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
        if self.load_environment(environment_id) is None:
            return function_id  # It equals no function of this release.
        digest, names = self.hash_function(function_id)
        if not _VARIABLE_ACCESS_NAMES.isdisjoint(names | argument_names):
            # It may compute the name of a variable that has been set since, and was not sent.
            variables = self._decode_environment(environment_id).context.private_variable_names
            digest += ascii([x for x in variables or () if not TOOL_VARIABLE.match(x)]).encode()
        digest += ascii(
            self.list_module_paths(function_id, environment_id, argument_names)
        ).encode()
        return hashlib.sha256(digest + self._hash_environment(environment_id)).digest()

    def list_module_paths(
        self, function_id: BlobId, environment_id: BlobId | None, argument_names: Set[str]
    ) -> list[object]:
        """Return the locations of the function's local modules, if its code can read them."""
        if _PATH_ACCESS_NAMES.isdisjoint(self.hash_function(function_id)[1] | argument_names):
            return []
        modules = self._decode_environment(environment_id).modules
        return [
            (module.file_path, module.search_paths)
            for name in self.read_function(function_id)[0].module_names
            if (module := modules.get(name))
        ]

    def _compute_function_digest(self, function_id: BlobId) -> tuple[bytes, set[str]]:
        """Return the digest, and the names and strings in the function."""
        hasher, (stored, buffers) = PickleHasher(), self.read_function(function_id)
        digest = hasher.hash_pickle(stored.pickle, buffers) + ascii(stored.module_names).encode()
        return digest, hasher.code_names | hasher.strings

    def read_function(self, function_id: BlobId) -> tuple[StoredFunction, list[bytes]]:
        """Return the function, and its buffers with an ID in place of each large one."""
        stored = decode_function(self._blobs[function_id])
        assert stored is not None
        return stored, [
            item if isinstance(item, bytes) else self._read_buffer(stored.literal_blob_ids, *item)
            for item in stored.buffers
        ]

    def _read_buffer(self, blob_ids: list[BlobId], position: int, start: int, stop: int) -> bytes:
        if stop - start > MAX_PACKED_LITERAL_SIZE:
            return b"%s:%d:%d" % (blob_ids[position], start, stop)
        return self._blobs[blob_ids[position]][start:stop]

    def _compute_environment_digest(self, blob_id: BlobId | None) -> bytes:
        return hashlib.sha256(msgspec.msgpack.encode(self.load_environment(blob_id))).digest()

    def _normalize_environment(self, blob_id: BlobId | None) -> EnvironmentSpec | None:
        """Return what can affect a task, or None for an earlier release. New fields count."""
        spec = self._decode_environment(blob_id) if blob_id else None
        if spec is None or spec.semantics_version != SEMANTICS_VERSION:
            return None
        return msgspec.structs.replace(
            spec,
            context=_normalize_context(spec.context),
            modules={
                name: spec.modules[name] for item in spec.setups for name in item.module_names
            },
            setups=[self._normalize_setup(item) for item in spec.setups],
            unsent_module_names=[],
            preloaded_modules=(),
            search_paths=[],
            computes_call_keys=False,
        )

    def _normalize_setup(self, setup: StoredSetup) -> StoredSetup:
        stored = decode_function(setup.function)
        assert stored is not None
        buffers = [item for item in stored.buffers if isinstance(item, bytes)]
        digest = PickleHasher().hash_pickle(stored.pickle, buffers)
        return msgspec.structs.replace(setup, function=digest)


def _normalize_context(context: ClientContext) -> ClientContext:
    """Return the form in which two contexts are compared."""
    return msgspec.structs.replace(
        context,
        # One more import changes no task that has run without it, and nor do default options.
        imported_modules=(),
        default_option_names=(),
        # They differ between shells, so they count only for code that reads variables.
        private_variable_names=None,
        withheld_variable_names=(),
        library_options=tuple(
            (name, PickleHasher().hash_pickle(data))
            for name, data in sorted(context.library_options)
            if name not in context.default_option_names
        ),
    )


def _compute_literal_digest(data: bytes, is_value: bool) -> tuple[bytes, set[str]]:
    if not _SET_OR_CODE.search(data):
        return hashlib.sha256(data).digest(), set()
    hasher = PickleHasher()
    return hasher.hash_value(data) if is_value else hasher.hash_pickle(data), hasher.code_names
