"""The write-ahead log: hash-chained records in two files that are overwritten in turn.

Each file starts with a base record, which supersedes all earlier ones. Overwriting needs no
rename, no directory sync and no block allocation, so a commit is one data-only sync.
"""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

from xxhash import xxh3_64

from caravel.protocol.errors import IncompatibleVersionError

# Versions 2 to 4 only add fields, but a release that ignored them would count removed members,
# and replay later transitions as its own.
FORMAT_VERSION = 4
PREALLOCATION_SIZE = 256 * 1024
ERASURE_STEP_SIZE = 1024 * 1024

_MAGIC = b"CWAL"
_SIGNATURE = struct.Struct("<4sQ")  # magic, salt
_HEADER = struct.Struct("<4sQIQQQ")  # signature, version, sequence, previous checksum, body size
_CHECKSUM = struct.Struct("<Q")  # of the header and the body, which follows it


class DiskFile(Protocol):
    def read(self) -> bytes: ...

    def write(self, offset: int, data: bytes) -> None: ...

    def sync(self) -> None: ...


@dataclass(frozen=True, slots=True)
class Record:
    salt: int
    sequence: int
    previous_checksum: int
    checksum: int
    body: memoryview
    end_offset: int


def _compute_checksum(header: bytes, body: bytes | memoryview) -> int:
    hasher = xxh3_64(header)
    hasher.update(body)
    return hasher.intdigest()


def _decode_record(data: bytes, offset: int) -> Record | None:
    checksum_offset = offset + _HEADER.size
    body_offset = checksum_offset + _CHECKSUM.size
    if body_offset > len(data):
        return None
    magic, salt, version, sequence, previous_checksum, size = _HEADER.unpack_from(data, offset)
    if magic != _MAGIC or body_offset + size > len(data):
        return None
    (checksum,) = _CHECKSUM.unpack_from(data, checksum_offset)
    body = memoryview(data)[body_offset : body_offset + size]
    if _compute_checksum(data[offset:checksum_offset], body) != checksum:
        return None
    if not 1 <= version <= FORMAT_VERSION:
        raise IncompatibleVersionError(
            f"WAL format_version={version} is not in the supported range 1 to {FORMAT_VERSION}; "
            "run the Caravel release that wrote it"
        )
    return Record(salt, sequence, previous_checksum, checksum, body, body_offset + size)


def _decode_chain(data: bytes) -> list[Record]:
    records: list[Record] = []
    record = _decode_record(data, 0)
    while record and (not records or record.previous_checksum == records[-1].checksum):
        records.append(record)
        record = _decode_record(data, record.end_offset)
    return records


def _has_record_after(data: bytes, last: Record) -> bool:
    # The salt is random, so bytes inside a user's payload cannot pass for a record.
    signature = _SIGNATURE.pack(_MAGIC, last.salt)
    offset = -1
    while (offset := data.find(signature, offset + 1)) >= 0:
        record = _decode_record(data, offset)
        if record is not None and record.sequence > last.sequence:
            return True
    return False


class WriteAheadLog:
    """Appends one record per sync, so a crash can tear only the last record."""

    def __init__(
        self, files: Sequence[DiskFile], preallocation_size: int = PREALLOCATION_SIZE
    ) -> None:
        self._files = files
        self._preallocation_size = preallocation_size
        self._file_sizes = [0, 0]
        self._used_sizes = [0, 0]  # Each file has only zeros after this.
        self._active_index = 1
        self._offset = self._sequence = 0
        self.salt = 0
        self.last_checksum = 0
        self._hasher = xxh3_64()  # Of the active file up to `_offset`.
        # The count of base records, the active index, the offset and the hash at the last sync.
        self._synced_prefix = (0, 0, 0, self._hasher.intdigest())
        self._base_count = 0

    def is_intact(self) -> bool:
        """Return whether the active file still has all synced records. Any thread may call this."""
        base_count, file_index, size, checksum = self._synced_prefix
        data = memoryview(self._files[file_index].read())[:size]
        return xxh3_64(data).intdigest() == checksum or base_count != self._base_count

    def recover(self) -> tuple[list[Record], bool]:
        """Return the intact records since the last base, and whether later ones were lost.

        An invalid record with no valid successor is a torn write. With one, it is corruption.
        """
        # A crashed process can leave a record in the page cache. If the next record reached the
        # disk before it, a power loss would look like corruption.
        for file in self._files:
            file.sync()
        contents = [file.read() for file in self._files]
        self._file_sizes = [len(data) for data in contents]
        self._used_sizes = [len(data.rstrip(b"\0")) for data in contents]
        bases = [_decode_record(data, 0) for data in contents]
        sequences = [base.sequence if base else 0 for base in bases]
        if not any(sequences):
            return [], any(contents)
        self._active_index = sequences.index(max(sequences))
        records = _decode_chain(contents[self._active_index])
        last = records[-1]
        # After a failed sync, Linux keeps the record in the page cache but never writes it again.
        start_offset = records[-2].end_offset if len(records) > 1 else 0
        file = self._files[self._active_index]
        file.write(start_offset, contents[self._active_index][start_offset : last.end_offset])
        file.sync()
        self.salt, self.last_checksum = last.salt, last.checksum
        self._offset, self._sequence = last.end_offset, last.sequence
        self._hasher = xxh3_64(memoryview(contents[self._active_index])[: self._offset])
        return records, any(_has_record_after(data, last) for data in contents)

    def append(self, body: bytes, is_base: bool) -> None:
        """Write and sync one record. After an OSError the log must not be used again."""
        if is_base:
            self._active_index, self._offset = 1 - self._active_index, 0
            self._base_count += 1
            self._hasher.reset()
        self._sequence += 1
        header = _HEADER.pack(
            _MAGIC, self.salt, FORMAT_VERSION, self._sequence, self.last_checksum, len(body)
        )
        self.last_checksum = _compute_checksum(header, body)
        data = b"".join((header, _CHECKSUM.pack(self.last_checksum), body))
        file = self._files[self._active_index]
        file.write(self._offset, data)
        self._offset += len(data)
        used_size = self._used_sizes[self._active_index]
        self._used_sizes[self._active_index] = max(used_size, self._offset)
        if self._offset > self._file_sizes[self._active_index]:
            # Real zeros: the first write to a fallocate()d extent still syncs metadata.
            file.write(self._offset, bytes(self._preallocation_size))
            self._file_sizes[self._active_index] = self._offset + self._preallocation_size
        file.sync()
        self._hasher.update(data)
        checksum = self._hasher.intdigest()
        self._synced_prefix = self._base_count, self._active_index, self._offset, checksum

    def erase_superseded_range(self) -> bool:
        """Overwrite some bytes that the last base record has superseded. False if none is left.

        A truncation would give up blocks that a full disk may not return.
        """
        for index, file in enumerate(self._files):
            end = self._used_sizes[index]
            start = max(self._offset if index == self._active_index else 0, end - ERASURE_STEP_SIZE)
            if start < end:
                file.write(start, bytes(end - start))
                file.sync()
                self._used_sizes[index] = start
                return True
        return False
