"""A worker's upload straight to the bucket, with a URL that a replica has signed."""

import asyncio
import functools
import http.client
import ssl
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MAX_CONCURRENT_BUCKET_UPLOADS
from caravel.store.blobs.verification import BlobVerifier

_SILENCE_TIMEOUT_S = 20.0  # A slow bucket is no faster through a replica.

_pool = ThreadPoolExecutor(MAX_CONCURRENT_BUCKET_UPLOADS, "bucket-upload")
_get_tls_context = functools.cache(ssl.create_default_context)


async def put_object(url: str, blob_id: BlobId, data: memoryview) -> None:
    """Raise `BlobTransferError` unless the bucket saves `data`, which is not read afterwards."""
    lock, is_cancelled = threading.Lock(), False

    def iterate_chunks(blob_size: int) -> Iterator[bytes]:
        verifier = BlobVerifier(blob_id)
        for offset in range(0, blob_size, BLOB_CHUNK_SIZE):
            with lock:
                if is_cancelled:
                    raise BlobTransferError("the upload was aborted")
                chunk = bytes(data[offset : offset + BLOB_CHUNK_SIZE])
            verifier.add_chunk(chunk)
            if offset + len(chunk) == blob_size:
                verifier.check_digest()  # The bucket discards a request that lacks its last byte.
            yield chunk

    def send_request(blob_size: int) -> None:
        headers = {"Content-Length": str(blob_size), "Content-Type": "application/octet-stream"}
        request = urllib.request.Request(url, iterate_chunks(blob_size), headers, method="PUT")
        context = _get_tls_context()
        try:
            urllib.request.urlopen(request, timeout=_SILENCE_TIMEOUT_S, context=context).close()
        except (OSError, http.client.HTTPException) as error:
            raise BlobTransferError(f"cannot upload to host={request.host}: {error}") from None

    try:
        await asyncio.get_running_loop().run_in_executor(_pool, send_request, len(data))
    finally:
        with lock:
            is_cancelled = True
