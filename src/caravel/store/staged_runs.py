"""Adds a large run without delaying the shard's other entries.

The leader logs the submission in parts, between other commands. After the last part, each replica
builds the run in slices, as a function of the log alone. A later, small entry then saves it.
"""

import functools
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from caravel.protocol.identifiers import RunId
from caravel.protocol.plan_packing import unpack_plan
from caravel.protocol.structs import Record
from caravel.protocol.time_slices import SlicedCall, call_beside_loop
from caravel.store.commands import AddRetry, AddRun, StageRun
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunRecord, decode_record, encode_record, is_segmented_encoding
from caravel.store.runs.rules import ApplyRules
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.segments import join_frames, split_frames
from caravel.store.runs.table import build_run

EntryValues = tuple[int, float, ApplyRules]  # The index, the time and the rules of a log entry.

_operation_decoder: msgspec.msgpack.Decoder[AddRun | AddRetry]
_operation_decoder = msgspec.msgpack.Decoder(AddRun | AddRetry)


class StagedRun(Record):
    parts: list[bytes]
    last_entry: EntryValues | None = None  # Of the entry with the last part.


class BuiltRun(NamedTuple):
    operation: AddRun | AddRetry
    run: ActiveRun  # Its context is its own, and has the effects of its creation.
    failed_run_id: RunId | None


def encode_submission(operation: AddRun | AddRetry) -> bytes:
    """The archive of a retry is a frame of its own, so that it is decoded without a copy."""
    archive = b""
    if isinstance(operation, AddRetry):
        archive, operation = operation.archive, msgspec.structs.replace(operation, archive=b"")
    return join_frames([msgspec.msgpack.encode(operation), archive])


def encode_retry_archive(record: RunRecord) -> bytes:
    """A segmented encoding is compressed already. No zlib stream starts with its first byte."""
    data = encode_record(record)
    if is_segmented_encoding(data):
        return data
    return call_beside_loop(functools.partial(zlib.compress, data, 1))


def decode_retry_archive(archive: bytes | memoryview) -> RunRecord:
    return decode_record(archive if is_segmented_encoding(archive) else zlib.decompress(archive))


def _build_staged_run(parts: list[bytes], entry: EntryValues) -> BuiltRun:
    """The caller checks the receipts, since the build depends on no other state of the shard."""
    data, archive = split_frames(call_beside_loop(functools.partial(b"".join, parts)))
    operation = _operation_decoder.decode(data)
    context = ApplyContext(lambda *_: True, *entry, sends_results=False)
    if isinstance(operation, AddRun):
        plan = unpack_plan(operation.plan)
        run = build_run(context, operation.header, plan, imports=operation.imports)
        return BuiltRun(operation, run, None)
    record = decode_retry_archive(archive)
    run = build_run(context, operation.header, record.plan, record)
    return BuiltRun(operation, run, record.header.run_id)


def _copy_runs(runs: dict[RunId, StagedRun]) -> dict[RunId, StagedRun]:
    return {key: StagedRun(run.parts.copy(), run.last_entry) for key, run in runs.items()}


class StagedRuns:
    def __init__(
        self, runs: dict[RunId, StagedRun], start_call: Callable[[SlicedCall[Any]], object]
    ) -> None:
        self.runs = _copy_runs(runs)
        self.builds: dict[RunId, SlicedCall[BuiltRun]] = {}
        self._start_call = start_call
        for run_id in runs:
            self._start_build(run_id)

    def copy_runs(self) -> dict[RunId, StagedRun]:
        return _copy_runs(self.runs)

    def add_part(self, part: StageRun, context: ApplyContext) -> None:
        if part.is_first:
            self.discard_run(part.run_id)
            self.runs[part.run_id] = StagedRun([])
        if (staged_run := self.runs.get(part.run_id)) and staged_run.last_entry is None:
            staged_run.parts.append(part.data)
            if part.is_last:
                staged_run.last_entry = context.log_index, context.now, context.rules
                self._start_build(part.run_id)

    def take_run(self, run_id: RunId) -> BuiltRun | None:
        """Return None unless the log has all of its parts."""
        build = self.builds.get(run_id)
        built_run = build.finish() if build else None
        self.discard_run(run_id)
        return built_run

    def discard_run(self, run_id: RunId) -> None:
        self.runs.pop(run_id, None)
        if build := self.builds.pop(run_id, None):
            build.cancel()

    def discard_all_runs(self) -> None:
        for run_id in list(self.runs):
            self.discard_run(run_id)

    def _start_build(self, run_id: RunId) -> None:
        if (staged_run := self.runs[run_id]).last_entry is not None:
            self.builds[run_id] = SlicedCall(
                _build_staged_run, staged_run.parts, staged_run.last_entry
            )
            self._start_call(self.builds[run_id])
