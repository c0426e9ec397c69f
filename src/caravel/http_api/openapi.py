"""The OpenAPI 3.1 document."""

import importlib.metadata
from typing import Any

import msgspec

from caravel.http_api import schemas
from caravel.http_api.errors import JSON_TYPE
from caravel.http_api.requests import MAX_BODY_SIZE, MAX_WAIT_S
from caravel.http_api.results import ARRAY_TYPE, BYTES_TYPE
from caravel.protocol.limits import MAX_NAME_LENGTH

_COMMON_ERRORS = {
    400: "A query parameter, a header or the JSON syntax is invalid.",
    401: "The bearer token is missing, wrong or revoked.",
    403: "The token's user may not do this.",
    404: "No such pipeline, run or item exists.",
    429: "The cluster is overloaded. Repeat the request after `Retry-After` seconds.",
    503: "The store did not answer. Repeat the request, with the same `Idempotency-Key`.",
}
_SUBMISSION_ERRORS = {
    408: "The body did not arrive in time.",
    409: "The key belongs to a run with other arguments, or no worker has the pipeline's packages.",
    413: f"The body exceeds {MAX_BODY_SIZE} bytes.",
    415: "The body is not uncompressed JSON.",
    422: "The arguments or the options do not fit the pipeline.",
}
_RESULT_ERRORS = {
    406: "The result has no form that `Accept` allows.",
    409: "The run has failed or was cancelled.",
    422: "The result is too large, or is not plain data.",
}


def _describe_parameter(name: str, location: str, description: str, **schema: Any) -> Any:
    parameter = {"name": name, "in": location, "description": description, "schema": schema}
    return parameter | {"required": location == "path"}


def _describe_body(description: str, schema_name: str) -> dict[str, Any]:
    schema = {"$ref": f"#/components/schemas/{schema_name}"}
    return {"description": description, "content": {JSON_TYPE: {"schema": schema}}}


def _describe_operation(
    name: str,
    summary: str,
    parameters: list[Any],
    responses: dict[int, Any],
    errors: dict[int, str],
) -> dict[str, Any]:
    errors = _COMMON_ERRORS | errors
    responses = responses | {code: _describe_body(text, "Error") for code, text in errors.items()}
    return {
        "operationId": name,
        "summary": summary,
        "parameters": parameters,
        "responses": {str(code): responses[code] for code in sorted(responses)},
    }


def _describe_submission() -> dict[str, Any]:
    key_text = "A repeat with this key returns the user's first run, however old."
    parameters = [
        _describe_parameter("name", "path", "A registered pipeline.", type="string", minLength=1),
        _describe_parameter(
            "Idempotency-Key",
            "header",
            key_text,
            type="string",
            minLength=1,
            maxLength=MAX_NAME_LENGTH,
        ),
    ]
    headers = {"headers": {"Location": {"required": True, "schema": {"type": "string"}}}}
    responses = {
        200: _describe_body("An earlier request with this key saved the run.", "SavedRun")
        | headers,
        201: _describe_body("The run is saved.", "SavedRun") | headers,
    }
    operation = _describe_operation(
        "submit_pipeline", "Start a run of a pipeline", parameters, responses, _SUBMISSION_ERRORS
    )
    return operation | {"requestBody": _describe_body("It may be empty.", "Submission")}


def build_document() -> dict[str, Any]:
    run_id = _describe_parameter("id", "path", "A run ID.", type="string", pattern="^[0-9a-f]{28}$")
    wait_text = "Seconds to wait until the run is completed or failed."
    wait = _describe_parameter(
        "wait", "query", wait_text, type="integer", minimum=0, maximum=int(MAX_WAIT_S)
    )
    item_text = "A key or an index in the result. Repeat it for a nested item."
    item = _describe_parameter("item", "query", item_text, type="array", items={"type": "string"})
    status_responses = {200: _describe_body("The run's status.", "Run")}
    result_responses = {
        200: {
            "description": "The result as JSON, an array in NumPy's format, or its bytes.",
            "content": {JSON_TYPE: {"schema": {}}, ARRAY_TYPE: {}, BYTES_TYPE: {}},
        },
        202: _describe_body("The run has not finished.", "Run"),
    }
    get_run = _describe_operation("get_run", "Read a status", [run_id, wait], status_responses, {})
    get_result = _describe_operation(
        "get_result", "Read a result", [run_id, wait, item], result_responses, _RESULT_ERRORS
    )
    cancel_run = _describe_operation(
        "cancel_run", "Cancel a run, unless it has finished", [run_id], status_responses, {}
    )
    _, components = msgspec.json.schema_components(
        [schemas.Submission, schemas.SavedRun, schemas.Run, schemas.Error],
        ref_template="#/components/schemas/{name}",
    )
    scheme = {"type": "http", "scheme": "bearer", "description": "The output of `caravel token`."}
    return {
        "openapi": "3.1.0",
        "info": {"title": "Caravel", "version": importlib.metadata.version("caravel-engine")},
        "security": [{"token": []}],
        "paths": {
            "/v1/pipelines/{name}/runs": {"post": _describe_submission()},
            "/v1/runs/{id}": {"get": get_run},
            "/v1/runs/{id}/result": {"get": get_result},
            "/v1/runs/{id}/cancel": {"post": cancel_run},
        },
        "components": {"schemas": components, "securitySchemes": {"token": scheme}},
    }
