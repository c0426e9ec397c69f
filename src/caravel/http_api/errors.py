"""Turns errors into responses."""

import math
from http import HTTPStatus

import msgspec
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response

from caravel.http_api.schemas import Error
from caravel.protocol import errors

JSON_TYPE = "application/json"

_STATUS_CODES: dict[type, int] = {
    errors.AuthenticationError: 401,
    errors.PermissionDeniedError: 403,
    errors.PipelineNotFoundError: 404,
    errors.RunNotFoundError: 404,
    errors.IdempotencyKeyError: 409,
    errors.IncompatibleVersionError: 409,
    errors.RunFailedError: 409,
    errors.RunStateError: 409,
    errors.GraphTooLargeError: 413,
    errors.GraphError: 422,
    errors.InvalidArgumentError: 422,
    errors.SerializationError: 422,
    errors.ClusterOverloadedError: 429,
    errors.BlobTransferError: 503,
    errors.ClusterUnavailableError: 503,
    errors.ConfigurationError: 503,
}


def build_json_response(
    value: object, status_code: int = 200, headers: dict[str, str] | None = None
) -> Response:
    return Response(msgspec.json.encode(value) + b"\n", status_code, headers, JSON_TYPE)


async def build_error_response(request: Request, error: Exception) -> Response:
    headers: dict[str, str] = {}
    if isinstance(error, HTTPException):
        status_code = error.status_code
        headers |= error.headers or {}
        body = Error(HTTPStatus(status_code).phrase.title().replace(" ", ""), error.detail)
    elif isinstance(error, errors.CaravelError):
        status_code = next(filter(None, map(_STATUS_CODES.get, type(error).__mro__)), 500)
        body = Error(type(error).__name__, str(error), getattr(error, "run_id", None) or None)
    else:  # Starlette raises it again, and uvicorn logs it.
        status_code, body = 500, Error("InternalServerError", "see the log of `caravel serve`")
    if status_code == 401:
        headers["WWW-Authenticate"] = "Bearer"
    if status_code in (429, 503):
        headers["Retry-After"] = str(math.ceil(getattr(error, "retry_after_s", 1)))
    # A message can quote an argument with a lone surrogate.
    body.message = body.message.encode(errors="backslashreplace").decode()
    return build_json_response(body, status_code, headers)
