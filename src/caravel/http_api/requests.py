"""Reads and validates the parts of a request."""

import asyncio
import collections
import json
import re
from collections.abc import Sequence
from typing import Any, NoReturn

import msgspec
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect, Request

from caravel.http_api.errors import JSON_TYPE
from caravel.http_api.schemas import Submission
from caravel.protocol.errors import AuthenticationError, InvalidArgumentError
from caravel.protocol.limits import MIB

MAX_BODY_SIZE = 1 * MIB
BODY_TIMEOUT_S = 30.0
MAX_WAIT_S = 300.0


def read_token(request: Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise AuthenticationError(
            "the header `Authorization: Bearer TOKEN` is missing; `caravel token` prints the token"
        )
    return token.strip()


def check_query(request: Request, allowed_names: Sequence[str]) -> None:
    if names := request.query_params.keys() - allowed_names:
        message = f"unknown query parameter {min(names)!r:.80}; allowed: {list(allowed_names)}"
        raise HTTPException(400, message)


def read_wait_duration(request: Request) -> float:
    text = request.query_params.get("wait", "0")
    if not re.fullmatch(r"[0-9]{1,9}", text) or int(text) > MAX_WAIT_S:
        raise HTTPException(400, f"wait={text!r:.40} must be 0 to {MAX_WAIT_S:g} whole seconds")
    return float(text)


def read_idempotency_key(request: Request) -> str | None:
    """The key is UTF-8, so that it equals the same key of a Python client."""
    keys = request.headers.getlist("Idempotency-Key")
    if len(keys) > 1:
        raise HTTPException(400, f"the request has {len(keys)} Idempotency-Key headers; send one")
    try:
        return keys[0].encode("latin-1").decode() if keys else None
    except UnicodeDecodeError:
        raise HTTPException(400, f"Idempotency-Key={keys[0]!r:.80} is not UTF-8") from None


def choose_media_type(request: Request, media_types: Sequence[str]) -> str:
    """Return the one of `media_types` that `Accept` prefers. Among equals the first wins."""
    qualities: dict[str, float] = {}
    for item in (request.headers.get("Accept") or "*/*").lower().split(","):
        match = re.search(r";\s*q=([01](?:\.[0-9]*)?)", item)
        qualities[item.partition(";")[0].strip()] = float(match[1]) if match else 1.0

    def get_rank(media_type: str) -> tuple[float, bool]:
        patterns = media_type, f"{media_type.partition('/')[0]}/*", "*/*"
        quality = next((qualities[item] for item in patterns if item in qualities), 0.0)
        return quality, media_type in qualities

    if not get_rank(media_type := max(media_types, key=get_rank))[0]:
        raise HTTPException(406, f"Accept must allow one of {', '.join(media_types)}")
    return media_type


async def read_submission(request: Request) -> Submission:
    if not (body := await _read_body(request)):
        return Submission()
    media_type = request.headers.get("Content-Type", JSON_TYPE).partition(";")[0].strip().lower()
    if media_type != JSON_TYPE or request.headers.get("Content-Encoding", "identity") != "identity":
        raise HTTPException(415, f"send an uncompressed body with `Content-Type: {JSON_TYPE}`")
    try:
        document = json.loads(
            body, object_pairs_hook=_build_object, parse_constant=_refuse_constant
        )
    except (ValueError, RecursionError) as error:
        raise HTTPException(400, f"the body is not valid JSON: {error}") from None
    try:
        return msgspec.convert(document, Submission)
    except (msgspec.ValidationError, UnicodeEncodeError) as error:
        raise InvalidArgumentError(
            f'{error!s:.200}; the body must be like {{"arguments": {{"NAME": VALUE}}}}'
        ) from None


async def _read_body(request: Request) -> bytearray:
    size_error = HTTPException(413, f"the body exceeds max_body_size={MAX_BODY_SIZE} bytes")
    if int(request.headers.get("Content-Length", 0)) > MAX_BODY_SIZE:
        raise size_error
    body = bytearray()
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            async for chunk in request.stream():
                body += chunk
                if len(body) > MAX_BODY_SIZE:
                    raise size_error
    except (TimeoutError, ClientDisconnect):
        message = f"the body did not arrive within timeout_s={BODY_TIMEOUT_S:g}"
        raise HTTPException(408, message, {"Connection": "close"}) from None
    return body


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(items := dict(pairs)) < len(pairs):
        [(name, _)] = collections.Counter(name for name, _ in pairs).most_common(1)
        raise ValueError(f"an object repeats the name {name!r:.80}")
    return items


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"JSON has no {name}")
