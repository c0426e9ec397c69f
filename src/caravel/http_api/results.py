"""Loads a result with the restricted loader, and encodes it. Runs off the event loop."""

import dataclasses
import io
import math
import re
import sys
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
from starlette.exceptions import HTTPException

from caravel.client.formatting import convert_to_builtins
from caravel.client.results import DownloadedResult
from caravel.client.trust import UntrustedValueError, ValueLoader
from caravel.http_api.errors import JSON_TYPE
from caravel.protocol.client_messages import RunResult
from caravel.protocol.errors import SerializationError

ARRAY_TYPE = "application/x-npy"
BYTES_TYPE = "application/octet-stream"
# Each is a Python object of about 32 bytes before it is encoded.
MAX_JSON_VALUE_COUNT = 5_000_000


class RestrictedLoader(ValueLoader, frozen=True):
    """Trusts nobody: this process has the tokens of other users."""

    @property
    def is_trusted(self) -> bool:
        return False

    def describe_refusal(self, reason: str) -> str:
        return (
            f"the result of run {self.run_id} is not plain data ({reason}), and this server never "
            "runs users' code; return built-in types and arrays, or read it with a Python client"
        )


@dataclasses.dataclass(frozen=True)
class ResultRequest:
    item_path: Sequence[str]
    media_type: str
    max_size: int


def encode_result(
    result: RunResult, outputs: dict[int, bytes | memoryview], request: ResultRequest
) -> bytes | memoryview:
    info = result.info
    loader = RestrictedLoader(info.id, info.user, reader="")
    try:
        value = DownloadedResult(result, outputs, [], loader).load_value()
    except UntrustedValueError:
        raise
    except Exception as error:
        reason = repr(error.__cause__ or error)
        raise SerializationError(f"this server cannot load the result: {reason:.300}") from None
    return encode_value(value, request)


def encode_value(value: Any, request: ResultRequest) -> bytes | memoryview:
    for key in request.item_path:
        value = _select_item(value, key)
    return _ENCODERS[request.media_type](value, request.max_size)


def _select_item(value: Any, key: str) -> Any:
    if _has_keys(value):  # The keys are those of the JSON form.
        if len(matches := [item for name, item in value.items() if str(name) == key]) == 1:
            return matches[0]
    elif hasattr(value, "_fields") and key in value._fields:
        return getattr(value, key)
    elif re.fullmatch("[0-9]{1,18}", key) and _has_index(value, int(key)):
        return value[int(key)]
    raise HTTPException(404, f"the result's {type(value).__name__} has no item={key!r:.80}")


def _has_keys(value: Any) -> bool:
    """Return whether `value` is a dict, a dataset of xarray, or a frame or series of pandas."""
    return callable(getattr(type(value), "items", None))


def _has_index(value: Any, index: int) -> bool:
    is_sequence = isinstance(value, list | tuple) or (_is_array(value) and value.ndim > 0)
    return is_sequence and index < len(value)


def _is_array(value: Any) -> bool:
    """NumPy's and xarray's arrays have both attributes. A data frame has no `dtype`."""
    return hasattr(type(value), "__array__") and hasattr(type(value), "dtype")


def _unwrap_arrays(value: Any, budget: list[int]) -> Any:
    """Replace xarray's arrays and tables by their values. `budget` has the values and bytes left.

    A small pickle can repeat one object or one array element any number of times.
    """
    budget[0] -= 1
    if isinstance(value, str | bytes | bytearray):
        budget[1] -= len(value)
    elif _is_array(value):
        value = value if hasattr(value, "tolist") else sys.modules["numpy"].asarray(value)
        budget[0] -= math.prod(max(length, 1) for length in value.shape)
        budget[1] -= int(value.nbytes)
    if min(budget) < 0:
        raise HTTPException(
            406,
            f"as JSON the result exceeds max_value_count={MAX_JSON_VALUE_COUNT} or the server's "
            f"--max-result-size; select a part with ?item=KEY, or send `Accept: {ARRAY_TYPE}`",
        )
    if _has_keys(value) and not _is_array(value):
        pairs = [(key, _unwrap_arrays(item, budget)) for key, item in value.items()]
        if len(items := dict(pairs)) < len(pairs):
            raise ValueError(f"a {type(value).__name__} repeats a key")
        return items
    if isinstance(value, list | tuple | set | frozenset):
        return [_unwrap_arrays(item, budget) for item in value]
    return value


def _encode_json(value: Any, max_size: int) -> bytes:
    try:
        value = _unwrap_arrays(value, [MAX_JSON_VALUE_COUNT, max_size])
        return msgspec.json.encode(convert_to_builtins(value)) + b"\n"
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        raise HTTPException(406, f"the result has no JSON form: {error!s:.300}") from None


def _encode_array(value: Any, max_size: int) -> memoryview:
    _require_type(value, _is_array(value), "an array")
    numpy = sys.modules["numpy"]
    if numpy.ma.is_masked(value):
        message = f"{ARRAY_TYPE} would lose the array's mask; return `array.filled(VALUE)`"
        raise HTTPException(406, message)
    if (array := numpy.asarray(value)).dtype.hasobject:
        raise HTTPException(406, f"{ARRAY_TYPE} has no dtype={array.dtype} without a pickle")
    require_result_size(array.nbytes, max_size)  # A broadcast view is larger than its pickle.
    numpy.save(file := io.BytesIO(), array, allow_pickle=False)
    return file.getbuffer()


def _encode_bytes(value: Any, max_size: int) -> memoryview:
    _require_type(value, isinstance(value, bytes | bytearray), "bytes")
    return memoryview(value)


def _require_type(value: Any, has_type: bool, expected_text: str) -> None:
    if not has_type:
        message = f"the result is a {type(value).__name__}, not {expected_text}"
        raise HTTPException(406, f"{message}; select a part with ?item=KEY, or accept {JSON_TYPE}")


def require_result_size(size: int, max_size: int) -> None:
    if size > max_size:
        raise SerializationError(
            f"result_size={size} exceeds this server's max_result_size={max_size}; read it with "
            "a Python client, or let the pipeline write a file and return its path"
        )


_ENCODERS: dict[str, Callable[[Any, int], bytes | memoryview]] = {
    JSON_TYPE: _encode_json,
    ARRAY_TYPE: _encode_array,
    BYTES_TYPE: _encode_bytes,
}
RESULT_MEDIA_TYPES = tuple(_ENCODERS)
