"""The forms of a result, the tokens and the clients of `caravel serve`, without a cluster."""

import asyncio
import base64
import io
import json
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy
import pandas
import pytest
import xarray
from starlette.exceptions import HTTPException
from starlette.requests import Request

from caravel.configuration.cluster_file import ClusterConfig
from caravel.http_api import requests, results, user_clients
from caravel.http_api.errors import JSON_TYPE, build_error_response
from caravel.http_api.results import ARRAY_TYPE, BYTES_TYPE, RESULT_MEDIA_TYPES, ResultRequest
from caravel.http_api.tokens import TOKEN_PREFIX, decode_token, encode_token
from caravel.protocol import errors
from caravel.transport.credentials import create_node_credentials, issue_credentials

NODE_CREDENTIALS = create_node_credentials()
MASKED_ARRAY = numpy.ma.masked_equal([1, 2], 2)


def encode_value(value, media_type, *item_path):
    return bytes(results.encode_value(value, ResultRequest(item_path, media_type, 10**6)))


def build_request(chunks=(), **headers):
    messages = [{"type": "http.request", "body": chunk, "more_body": True} for chunk in chunks]
    items = [(name.encode(), value.encode()) for name, value in headers.items()]
    receive = AsyncMock(side_effect=[*messages, {"type": "http.request"}])
    return Request({"type": "http", "headers": items}, receive)


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ({1: (numpy.int8(2), float("nan"))}, {"1": [2, None]}),
        (MASKED_ARRAY, [1, None]),
        (
            numpy.ma.masked_equal([[0.5, 2], [numpy.nan, -numpy.inf]], 2),
            [[0.5, None], [None, None]],
        ),
        (
            [numpy.array([True]), numpy.array([2**64 - 1]), numpy.empty((1, 0))],
            [[True], [2**64 - 1], [[]]],
        ),
        ([xarray.DataArray([[1.5]])], [[[1.5]]]),
        (xarray.Dataset({"ndvi": ("x", [0.5])}), {"ndvi": [0.5]}),
        (pandas.DataFrame({"area": [3]}, ["forest"]), {"area": {"forest": 3}}),
        (b"tile", "dGlsZQ=="),
    ],
)
def test_json_form(value, expected):
    assert json.loads(encode_value(value, JSON_TYPE)) == expected


def test_items_are_selected_for_each_form():
    value = {7: [b"png", xarray.DataArray(numpy.eye(2, dtype="uint8"))]}
    assert encode_value(value, BYTES_TYPE, "7", "0") == b"png"
    assert encode_value(pandas.DataFrame({"a": [3]}, [5]), JSON_TYPE, "a", "5") == b"3\n"
    array = numpy.load(io.BytesIO(encode_value(value, ARRAY_TYPE, "7", "1", "0")))
    numpy.testing.assert_array_equal(array, numpy.array([1, 0], "uint8"), strict=True)


def nest_lists(depth):
    return [nest_lists(depth - 1)] * 10 if depth else "x" * 1000


@pytest.mark.parametrize(
    ("build_value", "media_type", "expected_text"),
    [
        (lambda: MASKED_ARRAY, ARRAY_TYPE, "mask"),
        (lambda: numpy.array([{}]), ARRAY_TYPE, "without a pickle"),
        (lambda: numpy.broadcast_to(1, 10**12), ARRAY_TYPE, "max_result_size"),
        (lambda: numpy.broadcast_to(1, 10**12), JSON_TYPE, "max_value_count"),
        (lambda: numpy.empty((10**12, 0)), JSON_TYPE, "max_value_count"),
        (lambda: nest_lists(12), JSON_TYPE, "max_value_count"),
        (lambda: pandas.DataFrame([[1, 2]], columns=["a", "a"]), JSON_TYPE, "repeats a key"),
        (lambda: 1j, JSON_TYPE, "no JSON form"),
        (lambda: "text", BYTES_TYPE, "is a str"),
    ],
)
def test_form_that_would_lose_data_or_memory_is_refused(build_value, media_type, expected_text):
    with pytest.raises((HTTPException, errors.SerializationError), match=expected_text):
        encode_value(build_value(), media_type)


@pytest.mark.parametrize(
    ("accept", "expected_type"),
    [
        ("*/*", JSON_TYPE),
        ("text/html, */*;q=0.8", JSON_TYPE),
        ("application/x-npy, */*", ARRAY_TYPE),
        ("application/json; q=0.5, Application/Octet-Stream", BYTES_TYPE),
    ],
)
def test_accept_header_selects_the_form(accept, expected_type):
    request = build_request(accept=accept)
    assert requests.choose_media_type(request, RESULT_MEDIA_TYPES) == expected_type


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_body_may_have_a_byte_order_mark(encoding):
    request = build_request(['{"arguments": {"city": "Malmö"}}\r\n'.encode(encoding)])
    assert asyncio.run(requests.read_submission(request)).arguments == {"city": "Malmö"}


def test_chunked_body_is_refused_at_the_limit():
    request = build_request([bytes(2**19)] * 100)
    with pytest.raises(HTTPException, match="413"):
        asyncio.run(requests.read_submission(request))
    assert request.receive.await_count == 3


@pytest.mark.parametrize(
    ("error", "expected_code", "expected_delay", "expected_run_id"),
    [
        (errors.ClusterOverloadedError("full", 2.5), 429, "3", None),
        (errors.ClusterUnavailableError("may have been saved", "00ab"), 503, "1", "00ab"),
        (errors.InvalidArgumentError("\ud800"), 422, None, None),
    ],
)
def test_error_tells_when_to_repeat(error, expected_code, expected_delay, expected_run_id):
    response = asyncio.run(build_error_response(build_request(), error))
    assert response.status_code == expected_code
    assert response.headers.get("Retry-After") == expected_delay
    assert json.loads(response.body).get("run_id") == expected_run_id


def test_token_holds_only_a_revocable_credential():
    credentials = issue_credentials(NODE_CREDENTIALS, "Åsa Lind", "admin")
    assert decode_token(encode_token(credentials), None) == credentials
    for fields in [("admin", "node", ""), ("ada", "user", ""), ("ada", "owner", "ab")]:
        data = NODE_CREDENTIALS.secret + msgspec.msgpack.encode(fields)
        with pytest.raises(errors.AuthenticationError):
            decode_token(TOKEN_PREFIX + base64.urlsafe_b64encode(data).decode().rstrip("="), None)


def test_clients_are_bounded_and_wrong_tokens_evict_none(monkeypatch, tmp_path):
    open_names = set()

    def create_client(config, cluster_file):
        open_names.add(name := config.credentials.principal.name)
        error = errors.AuthenticationError() if name == "wrong" else None
        router = Mock(choose_healthy_shard=AsyncMock(side_effect=error))
        router.close = lambda: open_names.remove(name)
        return Mock(router=router)

    monkeypatch.setattr(user_clients, "AsyncClient", create_client)
    monkeypatch.setattr(user_clients, "MAX_CLIENT_COUNT", 2)
    config = ClusterConfig("cluster", [], NODE_CREDENTIALS)
    clients = user_clients.UserClients(config, tmp_path, timeout_s=60)

    def open_client(name):
        return clients.open_client(encode_token(issue_credentials(NODE_CREDENTIALS, name)))

    async def send_requests():
        async with open_client("ada"):
            async with open_client("bob"):
                with pytest.raises(errors.ClusterOverloadedError):
                    await open_client("eve").__aenter__()
            with pytest.raises(errors.AuthenticationError):
                await open_client("wrong").__aenter__()
            assert open_names == {"ada", "bob"}
            async with open_client("eve"):
                assert open_names == {"ada", "eve"}

    asyncio.run(send_requests())
