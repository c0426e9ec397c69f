"""Uploads with checksums to URLs that a replica has signed, over pooled connections."""

import asyncio
import base64
import contextlib
import functools
import hashlib
import logging
import threading
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeVar
from xml.etree import ElementTree

import urllib3

from caravel.protocol.blob_messages import MultipartUrls, ObjectUrls
from caravel.protocol.errors import BlobTransferError
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import KIB, MAX_CONCURRENT_BUCKET_UPLOADS
from caravel.store_client.blobs.hedging import MAX_ATTEMPT_COUNT, RequestHedger
from caravel.store_client.blobs.verification import BlobVerifier

ResultT = TypeVar("ResultT")

_CHUNK_SIZE = 256 * KIB
# A slow bucket is no faster through a replica. urllib3 applies `connect` to each chunk as well.
_TIMEOUT = urllib3.Timeout(connect=5.0, read=20.0)
_ABORT_TIMEOUT_S = 1.0
# S3 answers some requests of a healthy bucket with these statuses. After any other failure, the
# request can still take effect, so its repeat needs another key.
_RETRY = urllib3.Retry(
    total=4,
    connect=0,
    read=0,
    other=0,
    allowed_methods=None,
    status_forcelist=(429, 500, 503),
    backoff_factor=0.05,
    backoff_jitter=0.05,
    raise_on_status=False,
    respect_retry_after_header=False,
)

# A cancelled request keeps its thread until its socket times out.
_threads = ThreadPoolExecutor(2 * MAX_ATTEMPT_COUNT * MAX_CONCURRENT_BUCKET_UPLOADS, "bucket")
logging.getLogger("urllib3").setLevel(logging.ERROR)  # Its warnings contain signed URLs.


class _Body:
    """Chunks of a caller's buffer, which no thread reads once `run_in_thread` has ended."""

    def __init__(self, data: memoryview) -> None:
        self.size = len(data)
        self._data: memoryview | None = data
        self._lock = threading.Lock()

    def __iter__(self) -> Iterator[bytes]:
        for offset in range(0, self.size, _CHUNK_SIZE):
            with self._lock:
                if self._data is None:
                    raise BlobTransferError("the upload was aborted")
                chunk = bytes(self._data[offset : offset + _CHUNK_SIZE])
            yield chunk

    async def run_in_thread(self, function: Callable[["_Body"], ResultT]) -> ResultT:
        try:
            return await asyncio.get_running_loop().run_in_executor(_threads, function, self)
        finally:
            with self._lock:
                self._data = None


class _Response(NamedTuple):
    content: bytes
    etag: str
    uses_kms: bool  # S3 then verifies `Content-MD5` too, but its ETag is no MD5 digest.
    body_digest: bytes  # MD5, of the request.

    @property
    def is_verified(self) -> bool:
        return self.uses_kms or self.etag.strip('"') == self.body_digest.hex()

    def get_field(self, name: str) -> str:
        """The completion of a multipart upload can fail after its status 200."""
        with contextlib.suppress(ElementTree.ParseError):
            if text := ElementTree.fromstring(self.content.strip()).findtext(f"{{*}}{name}"):
                return text
        raise BlobTransferError(f"the bucket's response has no {name}: {self.content[:300]!r}")


@functools.cache
def _get_pool_manager(scheme: str, host: str) -> urllib3.PoolManager:
    proxy_url = (
        None if urllib.request.proxy_bypass(host) else urllib.request.getproxies().get(scheme)
    )
    if proxy_url is None:
        return urllib3.PoolManager(maxsize=MAX_CONCURRENT_BUCKET_UPLOADS)
    proxy_url = proxy_url if "://" in proxy_url else f"http://{proxy_url}"
    user_info = urllib.parse.unquote(urllib3.util.parse_url(proxy_url).auth or "")
    headers = urllib3.make_headers(proxy_basic_auth=user_info or None)
    return urllib3.ProxyManager(
        proxy_url, proxy_headers=headers, maxsize=MAX_CONCURRENT_BUCKET_UPLOADS
    )


def _send_request(method: str, url: str, body: _Body, blob_id: BlobId | None = None) -> _Response:
    checksum = hashlib.md5(usedforsecurity=False)
    verifier = BlobVerifier(blob_id) if blob_id else None
    for chunk in body:
        checksum.update(chunk)
        if verifier is not None:
            verifier.add_chunk(chunk)
    if verifier is not None:
        verifier.check_digest()
    headers = {"Content-Length": str(body.size), "Content-Type": "application/octet-stream"}
    if method == "PUT":  # S3 refuses an `x-amz-checksum-*` that the URL's signature omits.
        headers["Content-MD5"] = base64.b64encode(checksum.digest()).decode()
    scheme, host = urllib.parse.urlsplit(url)[:2]
    try:
        response = _get_pool_manager(scheme, host).urlopen(
            method, url, False, body=body, headers=headers, retries=_RETRY, timeout=_TIMEOUT
        )
    except urllib3.exceptions.HTTPError as error:
        reason = getattr(error, "reason", error)  # The error's own text has the signed URL.
        raise BlobTransferError(f"cannot upload to {host=}: {reason}") from None
    if response.status >= 300:
        raise BlobTransferError(f"cannot upload to {host=}: status={response.status}")
    uses_kms = response.headers.get("x-amz-server-side-encryption", "").startswith("aws:kms")
    return _Response(response.data, response.headers.get("ETag", ""), uses_kms, checksum.digest())


async def _request(method: str, url: str, data: memoryview | bytes = b"") -> _Response:
    body = _Body(data if isinstance(data, memoryview) else memoryview(data))
    return await body.run_in_thread(functools.partial(_send_request, method, url))


async def put_object(urls: ObjectUrls, blob_id: BlobId, data: memoryview) -> bool:
    """Return whether the response shows that the bucket has verified the checksum of `data`.

    Raises `BlobTransferError` if the request fails. `data` is not read afterwards.
    """
    lock, is_cancelled, is_stored = threading.Lock(), False, False

    def send_put(body: _Body) -> bool:
        nonlocal is_stored
        response = _send_request("PUT", urls.put_url, body, blob_id)
        with lock:
            is_stored = True
            if is_cancelled:
                _threads.submit(delete_object)
        return response.is_verified

    def delete_object() -> None:
        """A cancelled request can take effect after its blob's deletion, and so leak an object."""
        _send_request("DELETE", urls.deletion_url, _Body(memoryview(b"")))

    try:
        return await _Body(data).run_in_thread(send_put)
    except asyncio.CancelledError:
        with lock:
            is_cancelled = True
            if is_stored:
                _threads.submit(delete_object)
        raise


async def create_multipart_upload(url: str) -> str:
    """Return the upload's ID."""
    return (await _request("POST", url)).get_field("UploadId")


async def check_buffer(blob_id: BlobId, data: memoryview) -> None:
    """Like `check_blob`, off the event loop."""

    def check_chunks(body: _Body) -> None:
        verifier = BlobVerifier(blob_id)
        for chunk in body:
            verifier.add_chunk(chunk)
        verifier.check_digest()

    await _Body(data).run_in_thread(check_chunks)


class MultipartUpload:
    """Its context aborts the upload after an error.

    A hedged part can replace its twin, but the completion names each part's ETag.
    """

    def __init__(self, urls: MultipartUrls, hedger: RequestHedger) -> None:
        self._urls = urls
        self._hedger = hedger
        self._parts: dict[int, _Response] = {}

    async def __aenter__(self) -> "MultipartUpload":
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is not None:
            with contextlib.suppress(BlobTransferError, TimeoutError):
                async with asyncio.timeout(_ABORT_TIMEOUT_S):
                    await _request("DELETE", self._urls.abort_url)

    async def upload_part(self, part_index: int, data: memoryview) -> None:
        request = functools.partial(_request, "PUT", self._urls.part_urls[part_index], data)
        self._parts[part_index] = await self._hedger.run_request(request, len(data))

    def compute_etag(self) -> str:
        """Return S3's ETag of the object: the MD5 digest of its parts' digests, and their count."""
        digests = b"".join(part.body_digest for _, part in sorted(self._parts.items()))
        return f"{hashlib.md5(digests, usedforsecurity=False).hexdigest()}-{len(self._parts)}"

    async def complete_upload(self) -> bool:
        """Return whether the responses show that the bucket has verified every part."""
        root = ElementTree.Element("CompleteMultipartUpload")
        for part_index, part in sorted(self._parts.items()):
            element = ElementTree.SubElement(root, "Part")
            ElementTree.SubElement(element, "PartNumber").text = str(part_index + 1)
            ElementTree.SubElement(element, "ETag").text = part.etag

        async def request_completion() -> bool:
            response = await _request("POST", self._urls.completion_url, ElementTree.tostring(root))
            is_expected = response.get_field("ETag").strip('"') == self.compute_etag()
            return is_expected or response.uses_kms

        # The bucket's work grows with the parts, so the request counts as one of them.
        is_complete = await self._hedger.run_request(request_completion, self._urls.part_size)
        return is_complete and all(part.is_verified for part in self._parts.values())
