"""Signed URLs, with which a process that has no access key writes one object."""

import asyncio
import functools
import math
from datetime import timedelta

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from obstore import sign_async
from obstore.store import S3Store

from caravel.protocol.blob_messages import MultipartUrls, ObjectUrls
from caravel.protocol.limits import MIB
from caravel.store_client.blobs.bucket_upload import create_multipart_upload
from caravel.store_client.blobs.hedging import RequestHedger

URL_LIFETIME = timedelta(minutes=10)
MIN_PART_SIZE = 5 * MIB  # S3's limit.
_MAX_PART_COUNT = 1000


async def sign_put(bucket: S3Store, key: str) -> ObjectUrls:
    put_url = await sign_async(bucket, "PUT", key, URL_LIFETIME)
    return ObjectUrls(put_url, await sign_async(bucket, "DELETE", key, URL_LIFETIME))


async def start_multipart_upload(
    bucket: S3Store, key: str, size: int, hedger: RequestHedger, lifetime: timedelta = URL_LIFETIME
) -> MultipartUrls:
    """obstore signs no query parameters, so botocore signs them for obstore's URL of `key`."""
    object_url = (await sign_async(bucket, "PUT", key, lifetime)).partition("?")[0]
    config = bucket.config
    credentials = Credentials(config["access_key_id"], config["secret_access_key"])
    signer = S3SigV4QueryAuth(credentials, "s3", config["region"], int(lifetime.total_seconds()))

    def sign_url(method: str, **parameters: object) -> str:
        signer.add_auth(request := AWSRequest(method, object_url, params=parameters))
        return str(request.url)

    def sign_urls() -> MultipartUrls:
        part_size = max(MIN_PART_SIZE, math.ceil(size / _MAX_PART_COUNT))
        part_urls = [
            sign_url("PUT", partNumber=part_index + 1, uploadId=upload_id)
            for part_index in range(math.ceil(size / part_size))
        ]
        completion_url = sign_url("POST", uploadId=upload_id)
        abort_url = sign_url("DELETE", uploadId=upload_id)
        return MultipartUrls(part_size, part_urls, completion_url, abort_url)

    request = functools.partial(create_multipart_upload, sign_url("POST", uploads=""))
    upload_id = await hedger.run_request(request, 0)
    return await asyncio.to_thread(sign_urls)
