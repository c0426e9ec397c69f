"""Run, worker and blob identifiers."""

import hashlib
import os
import re
import time

import xxhash

from caravel.protocol.errors import RunNotFoundError

RunId = str
"""28 hexadecimal digits: shard index (2), creation time in seconds (8), random (18)."""

WorkerId = str
"""`host:port/incarnation` and an optional `+cpu_type`. A restart gives a new incarnation."""

BlobId = bytes
"""A kind prefix, then a SHA-256 hash (content) or an output digest and its run ID (output)."""

DIGEST_SIZE = 16
RUN_ID_SIZE = 14  # In bytes.
_NAMESPACE_OFFSET = 16
_CONTENT_PREFIX = b"c"
_CONTENT_BLOB_ID_SIZE = 33
_OUTPUT_PREFIX = b"o"
_RUN_ID_PATTERN = re.compile(r"[0-9a-f]{28}")


def generate_run_id(shard_index: int) -> RunId:
    return f"{shard_index:02x}{int(time.time()):08x}{os.urandom(9).hex()}"


def get_generation_time(run_id: RunId) -> int:
    """Return the Unix time at which the client generated `run_id`, rounded down."""
    return int(run_id[2:10], 16)


def generate_retry_run_id(run_id: RunId) -> RunId:
    """Return a new ID with the shard and the output blob namespace of `run_id`."""
    return generate_run_id(get_shard_index(run_id))[:_NAMESPACE_OFFSET] + run_id[_NAMESPACE_OFFSET:]


def parse_run_id(text: str) -> RunId:
    """Return the canonical form of a run ID that a user typed."""
    run_id = str(text).strip().lower()
    if not _RUN_ID_PATTERN.fullmatch(run_id):
        raise RunNotFoundError(f"run_id={text!r:.80} is not 28 hexadecimal digits")
    return run_id


def get_shard_index(run_id: RunId) -> int:
    return int(run_id[:2], 16)


def generate_worker_id(address: str, cpu_type: str = "") -> WorkerId:
    return f"{address}/{os.urandom(4).hex()}{cpu_type and '+'}{cpu_type}"


def get_cpu_type(worker_id: WorkerId) -> str:
    """The ID has it so that a commit records it, and it stays known after the worker's loss."""
    return worker_id.partition("+")[2]


def get_worker_host(worker_id: WorkerId) -> str:
    return get_worker_address(worker_id).rpartition(":")[0]


def get_worker_address(worker_id: WorkerId) -> str:
    return worker_id.partition("/")[0]


def compute_digest(data: bytes | bytearray | memoryview) -> bytes:
    """Return the digest that a commit records for the serialized output `data`."""
    return xxhash.xxh3_128_digest(data)


def compute_content_blob_id(data: bytes | bytearray | memoryview) -> BlobId:
    """Return the ID of code or a literal. Runs share these, so the hash is cryptographic."""
    return _CONTENT_PREFIX + hashlib.sha256(data).digest()


def redact_blob_id(blob_id: BlobId) -> BlobId:
    """Return a name that only those who know `blob_id` can resolve.

    A plan that lists an ID may read that blob, so other users never get the ID itself.
    """
    return compute_content_blob_id(blob_id)


def build_output_blob_id(run_id: RunId, digest: bytes) -> BlobId:
    """Return the ID of a durable output. Only a run and its retries share it."""
    return _OUTPUT_PREFIX + digest + bytes.fromhex(run_id[_NAMESPACE_OFFSET:])


def get_blob_namespace(blob_id: BlobId) -> bytes:
    """Return the suffix that all output blob IDs of a run and its retries share."""
    return blob_id[len(_OUTPUT_PREFIX) + DIGEST_SIZE :]


def is_content_blob(blob_id: BlobId) -> bool:
    return blob_id.startswith(_CONTENT_PREFIX) and len(blob_id) == _CONTENT_BLOB_ID_SIZE


def is_output_blob(blob_id: BlobId) -> bool:
    return blob_id.startswith(_OUTPUT_PREFIX)


def is_blob_intact(blob_id: BlobId, data: bytes | bytearray | memoryview) -> bool:
    if is_output_blob(blob_id):
        return blob_id[1 : 1 + DIGEST_SIZE] == compute_digest(data)
    return blob_id == compute_content_blob_id(data)
