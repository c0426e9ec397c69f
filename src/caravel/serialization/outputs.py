"""Serializes the output of a task, so that a recomputation can give the committed value again."""

import contextlib
import itertools
import pickle
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.output_forms import CommittedForm, ItemReaders, Remainder
from caravel.protocol.output_parts import PartSummary
from caravel.serialization import values
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.parts.splitting import SplitValue, split_items
from caravel.serialization.pickling.columns import MIN_OUT_OF_BAND_SIZE
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL
from caravel.serialization.task_outputs.output_pickler import OutputPickler
from caravel.serialization.task_outputs.output_stability import output_stability
from caravel.serialization.task_outputs.remainders import (
    RemainderContent,
    decode_remainder,
    encode_remainder,
)
from caravel.serialization.values import Segments, build_segments, compute_segments_digest

if TYPE_CHECKING:
    from caravel.serialization.task_outputs.output_buffers import OutputBuffers

# Before compression, a remainder has at most an eighth of its output, within these limits.
_MIN_CONTENT_SIZE_LIMIT = 32 * KIB
_MAX_CONTENT_SIZE = 1 * MIB
_MASKED_NAME = "small, shared or structured masked data"


class SerializedOutput:
    """The attributes from `format_version` to `remainder` are those of `TaskOutput`."""

    value_digest = b""
    remainder: Remainder | None = None
    parts: PartSummary | None = None
    _pickler: OutputPickler | SplitValue | None = None
    _buffers: "OutputBuffers | None" = None

    def __init__(
        self, value: object, format_version: int, readers: ItemReaders | None = None
    ) -> None:
        output_stability.unverified_name, output_stability.has_globals = "", False
        split = None if readers is None else split_items(value, format_version, readers)
        if (segments := None if split else values.serialize_plain_value(value, None)) is None:
            self._pickler = pickler = split or values.pickle_output(value, format_version)
            if split is None:
                segments = build_segments(pickler.chunks, pickler.buffers)
            else:
                segments, self.parts = split.build_segments()
            has_masked_arrays = bool(pickler.masked_arrays)
            output_stability.check_lazy_attributes(pickler.object_types, has_masked_arrays)
        output_stability.check_segments(segments)
        self.segments: Segments = segments
        self.format_version = format_version
        self.has_globals = output_stability.has_globals
        self.unverified_name = output_stability.unverified_name

    def prepare_recovery(self, value: object, max_remainder_size: int, base: bytes) -> None:
        """Set `value_digest` and `remainder`, as far as a recomputation needs and can use them."""
        pickler = self._pickler
        if pickler is None or not (self.unverified_name or pickler.masked_arrays):
            return
        if not (max_remainder_size and (buffers := self._get_buffers())):
            self.unverified_name = self.unverified_name or _MASKED_NAME
            return
        indices = set(range(len(pickler.buffers)))
        if self.unverified_name:
            indices = {*pickler.buffer_arrays, *pickler.tensor_indices}
            if self._is_remainder_small(indices):  # Otherwise the search is of no use.
                indices = buffers.select_array_indices(value)
        elif buffers.exposed_size:
            self.unverified_name = _MASKED_NAME
        elif buffers.has_masks:
            self.value_digest = self.compute_value_digest()
        is_exposed = buffers.exposed_size >= MIN_OUT_OF_BAND_SIZE
        if not self.unverified_name or is_exposed or not self._is_remainder_small(indices):
            return
        if buffers.has_ambiguous_digests():
            return
        items: list[bytes | tuple[bytes]] = [
            (buffers.compute_digest(index),) if index in indices else bytes(buffer)
            for index, buffer in enumerate(pickler.buffers)
        ]
        content = RemainderContent(b"".join(pickler.chunks), items)
        if len((remainder := encode_remainder(content, base)).data) <= max_remainder_size:
            self.remainder = remainder
            self.value_digest = _compute_value_digest(content) if buffers.has_masks else b""

    def _is_remainder_small(self, recomputed_indices: set[int]) -> bool:
        assert self._pickler is not None
        size = sum(map(len, self.segments))
        recomputed_size = sum([len(self._pickler.buffers[index]) for index in recomputed_indices])
        max_size = min(max(size // 8, _MIN_CONTENT_SIZE_LIMIT), _MAX_CONTENT_SIZE)
        return recomputed_size > 0 and size - recomputed_size <= max_size

    def _get_buffers(self) -> "OutputBuffers | None":
        if self._buffers is None and self._pickler is not None and "numpy" in sys.modules:
            from caravel.serialization.task_outputs.output_buffers import OutputBuffers

            self._buffers = OutputBuffers(self._pickler)
        return self._buffers

    def _list_buffer_digests(self) -> list[bytes]:
        if self._pickler is None or (buffers := self._get_buffers()) is None:
            return []
        return list(map(buffers.compute_digest, range(len(self._pickler.buffers))))

    def compute_value_digest(self) -> bytes:
        pickle_data = b"".join(self._pickler.chunks if self._pickler else self.segments)
        digests = self._list_buffer_digests()
        return _compute_value_digest(RemainderContent(pickle_data, [(x,) for x in digests]))

    def join_remainder(self, remainder: Remainder, base: bytes) -> bool:
        """Become the output of which `remainder` was saved, if this one has all of its buffers."""
        own_buffers = self._pickler.buffers if self._pickler else []
        buffers_by_digest = dict(zip(self._list_buffer_digests(), own_buffers, strict=False))
        content, buffers = decode_remainder(remainder, base), []
        for item in content.buffers:
            buffer = memoryview(item) if isinstance(item, bytes) else buffers_by_digest.get(item[0])
            if buffer is None:
                return False
            buffers.append(buffer)
        if isinstance(self._pickler, SplitValue):
            self.segments, self.parts = self._pickler.join_content(content.pickle_data, buffers)
        else:
            self.segments = build_segments([content.pickle_data], buffers)
        self.remainder = remainder
        return True


def _compute_value_digest(content: RemainderContent) -> bytes:
    digests = [compute_digest(x) if isinstance(x, bytes) else x[0] for x in content.buffers]
    return compute_digest(b"".join([compute_digest(content.pickle_data), *digests]))


def serialize_output(
    value: object,
    max_remainder_size: int = 0,
    remainder_base: bytes = b"",
    readers: ItemReaders | None = None,
) -> SerializedOutput:
    """`max_remainder_size` is 0 for an output that will not be recomputed."""
    output = SerializedOutput(value, running_task.format_version, readers)
    output.prepare_recovery(value, max_remainder_size, remainder_base)
    return output


def reproduce_output(
    value: Any,
    expected_digest: bytes,
    form: CommittedForm,
    remainder_base: bytes = b"",
    is_earlier_run: bool = False,
) -> SerializedOutput | None:
    """Return the recomputed `value` as it was committed, or None if it is another value.

    Only the bytes below masks can differ, and then `value_digest` is the committed one.
    """
    earlier_forms = iter(()) if form.format_version else _iterate_earlier_forms(value)
    if is_earlier_run:
        # Pickling can change an object, such as by creating its `__dict__`, so 0.4.0 comes first.
        with contextlib.suppress(Exception):
            earlier_forms = itertools.chain([next(earlier_forms)], earlier_forms)
    output = SerializedOutput(value, form.format_version, form.item_readers)
    if (output.parts is None) != (form.item_readers is None):
        return None
    output.value_digest = form.value_digest
    if (
        (form.remainder and output.join_remainder(form.remainder, remainder_base))
        or (form.value_digest and output.compute_value_digest() == form.value_digest)
        or compute_segments_digest(output.segments) == expected_digest
    ):
        return output
    with contextlib.suppress(Exception):  # An earlier release may be unable to pickle `value`.
        for segments in earlier_forms:
            if compute_segments_digest(segments) == expected_digest:
                output.segments = segments
                return output
    return None


def _iterate_earlier_forms(value: Any) -> Iterator[Segments]:
    from caravel.serialization.release_0_4.canonical import iterate_pickles  # Few restores need it.

    if type(value) is bytes:  # As in Caravel 0.1.
        yield [values.BYTES_FORMAT, value]
    elif type(value) is float:
        yield [values.SCALAR_FORMAT + pickle.dumps(value, PICKLE_PROTOCOL)]
    else:
        for pickler in iterate_pickles(value):
            yield build_segments(pickler.chunks, pickler.buffers)
