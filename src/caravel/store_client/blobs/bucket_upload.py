"""An upload to the bucket in one request with a checksum, to a URL that a replica has signed."""

import asyncio
import base64
import functools
import hashlib
import http.client
import ssl
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import BLOB_CHUNK_SIZE, MAX_CONCURRENT_BUCKET_UPLOADS
from caravel.store_client.blobs.verification import BlobVerifier

_SILENCE_TIMEOUT_S = 20.0  # A slow bucket is no faster through a replica.

_pool = ThreadPoolExecutor(MAX_CONCURRENT_BUCKET_UPLOADS, "bucket-upload")
_get_tls_context = functools.cache(ssl.create_default_context)


async def put_object(url: str, blob_id: BlobId, data: memoryview) -> bool:
    """Return whether the response shows that the bucket has verified the checksum of `data`.

    Raises `BlobTransferError` if the request fails. `data` is not read afterwards.
    """
    lock, is_cancelled = threading.Lock(), False

    def iterate_chunks(blob_size: int) -> Iterator[bytes]:
        for offset in range(0, blob_size, BLOB_CHUNK_SIZE):
            with lock:
                if is_cancelled:
                    raise BlobTransferError("the upload was aborted")
                chunk = bytes(data[offset : offset + BLOB_CHUNK_SIZE])
            yield chunk

    def send_request(blob_size: int) -> bool:
        verifier, checksum = BlobVerifier(blob_id), hashlib.md5(usedforsecurity=False)
        for chunk in iterate_chunks(blob_size):
            verifier.add_chunk(chunk)
            checksum.update(chunk)
        verifier.check_digest()
        headers = {
            "Content-Length": str(blob_size),
            # S3 refuses an `x-amz-checksum-*` header that the URL's signature does not cover.
            "Content-MD5": base64.b64encode(checksum.digest()).decode(),
            "Content-Type": "application/octet-stream",
        }
        request = urllib.request.Request(url, iterate_chunks(blob_size), headers, method="PUT")
        context = _get_tls_context()
        try:
            with urllib.request.urlopen(
                request, timeout=_SILENCE_TIMEOUT_S, context=context
            ) as response:
                fields = response.headers
        except (OSError, http.client.HTTPException) as error:
            raise BlobTransferError(f"cannot upload to host={request.host}: {error}") from None
        # With a KMS key, S3 verifies `Content-MD5` too, but its ETag is no MD5 digest.
        uses_kms = fields.get("x-amz-server-side-encryption", "").startswith("aws:kms")
        return bool(uses_kms or fields.get("ETag", "").strip('"') == checksum.hexdigest())

    try:
        return await asyncio.get_running_loop().run_in_executor(_pool, send_request, len(data))
    finally:
        with lock:
            is_cancelled = True
