"""`caravel serve` on a real cluster. Every response is checked against its OpenAPI document."""

import concurrent.futures
import contextlib
import io
import json
import os
import re
import ssl
import subprocess
import sys
import uuid

import httpx
import jsonschema
import numpy
import pytest

import caravel
from caravel.configuration.certificates import add_certificates
from caravel.configuration.cluster_file import load_cluster_config
from caravel.http_api.tokens import encode_token
from caravel.transport.credentials import create_node_credentials, issue_credentials
from caravel.transport.tls import NODE_SERVER_NAME
from tests.integration.client_tasks import wait_for_file
from tests.support import run_caravel, wait_until

ARRAY_HEADERS = {"Accept": "application/x-npy"}
UNKNOWN_RUN_ID = "0" * 28


@caravel.task
def scale_tile(size, factor):
    return numpy.arange(size * size, dtype="float32").reshape(size, size) * factor


def build_map(size, factor=2):
    return {"map": scale_tile.bind(size, factor), "size": size}


def echo_value(value=None):
    return caravel.task(list).bind([value])


def wait_at_gate(path):
    return wait_for_file.bind(path)


@caravel.task(retries=0)
def reject_tile():
    raise ValueError("no valid pixels")


def build_failure():
    return reject_tile.bind()


class DirectoryCreator:
    """Loading its pickle creates a directory."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return os.mkdir, (self.path,)


@caravel.task
def create_pickle_with_code(path):
    return DirectoryCreator(path)


@contextlib.contextmanager
def start_server(cluster_file, *options, **process_options):
    command = [sys.executable, "-m", "caravel", "serve", "--port", "0", "--cluster", cluster_file]
    command += options
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **process_options) as process:
        try:
            yield process.stdout.readline().split()[-1]
        finally:
            process.kill()


class DocumentedClient:
    """Calls operations by their IDs, and validates each response."""

    def __init__(self, http_client, token):
        self.http_client, self.token = http_client, token
        self.document = http_client.get("/openapi.json").json()
        self.operations = {
            operation["operationId"]: (method, path, operation)
            for path, operations in self.document["paths"].items()
            for method, operation in operations.items()
        }

    def call(self, operation_id, target, expected_code, headers=None, **options):
        method, path, operation = self.operations[operation_id]
        headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
        url = re.sub(r"\{\w+\}", target, path)
        # These codes ask for a repeat, and a frozen process can cause them.
        response = wait_until(
            lambda: (
                (item := self.http_client.request(method, url, headers=headers, **options))
                and item.status_code not in (429, 503)
                and item
            ),
            timeout_s=200,
        )
        assert response.status_code == expected_code, response.text
        description = operation["responses"][str(expected_code)]
        assert all(name in response.headers for name in description.get("headers", ()))
        if schema := description["content"][response.headers["Content-Type"]].get("schema"):
            self.build_validator(schema).validate(response.json())
        return response

    def build_validator(self, schema):
        return jsonschema.Draft202012Validator(schema | {"components": self.document["components"]})

    def submit(self, name, **arguments):
        response = self.call("submit_pipeline", name, 201, json={"arguments": arguments})
        assert response.headers["Location"] == f"/v1/runs/{response.json()['id']}"
        return response.json()["id"]

    def read_result(self, run_id, expected_code=200, item=(), headers=None):
        parameters = {"wait": 200, "item": item}
        return self.call("get_result", run_id, expected_code, headers, params=parameters)


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=1, slots=2, shards=2, replicas=1) as local_cluster:
        yield local_cluster


@pytest.fixture(scope="module")
def issue_file(cluster, tmp_path_factory):
    def run_command(name, *options):
        path = tmp_path_factory.mktemp("user") / "cluster.toml"
        options += "--output", path, "--cluster", cluster.cluster_file
        run_caravel("user", "issue", name, *options)
        return path

    return run_command


@pytest.fixture(scope="module")
def owner_file(issue_file):
    with caravel.connect(path := issue_file("ada")) as client:
        client.register_pipeline("map", build_map)
        client.register_pipeline("echo", echo_value, shared=True)
        client.register_pipeline("gate", wait_at_gate)
        client.register_pipeline("failure", build_failure)
    return path


@pytest.fixture(scope="module")
def http_client(cluster):
    """The server has the operator's file and trusts ada, so that a use of either would show."""
    environment = os.environ | {"CARAVEL_TRUSTED_USERS": "ada"}
    with (
        start_server(cluster.cluster_file, "--max-result-size", "20MB", env=environment) as url,
        # Without keep-alive, no request can meet the server's idle timeout.
        httpx.Client(
            base_url=url, timeout=250, trust_env=False, headers={"Connection": "close"}
        ) as client,
    ):
        yield client


@pytest.fixture(scope="module")
def api(http_client, owner_file):
    token = run_caravel("token", "--cluster", owner_file).stdout.strip()
    return DocumentedClient(http_client, token)


def connect_user(http_client, cluster_file):
    token = encode_token(load_cluster_config(cluster_file).credentials)
    return DocumentedClient(http_client, token)


def test_document_has_the_four_operations_and_valid_schemas(api):
    assert sorted(item[:2] for item in api.operations.values()) == [
        ("get", "/v1/runs/{id}"),
        ("get", "/v1/runs/{id}/result"),
        ("post", "/v1/pipelines/{name}/runs"),
        ("post", "/v1/runs/{id}/cancel"),
    ]
    for schema in api.document["components"]["schemas"].values():
        jsonschema.Draft202012Validator.check_schema(schema)
    assert api.http_client.get("/v1/runs").json()["error"] == "NotFound"
    assert api.http_client.delete(f"/v1/runs/{UNKNOWN_RUN_ID}").status_code == 405


def test_results_arrive_as_json_and_as_arrays(api):
    run_id = api.submit("map", size=2)
    assert api.read_result(run_id).json() == {"map": [[0, 2], [4, 6]], "size": 2}
    assert api.read_result(run_id, item=["map", "1"]).json() == [4, 6]
    assert "no item='mask'" in api.read_result(run_id, 404, item=["mask"]).text
    assert "is a dict" in api.read_result(run_id, 406, headers=ARRAY_HEADERS).text
    api.read_result(run_id, 406, headers={"Accept": "text/html"})
    status = api.call("get_run", run_id, 200).json()
    assert (status["status"], status["name"], status["user"]) == ("completed", "map", "ada")

    response = api.read_result(api.submit("map", size=1500, factor=3), 200, ["map"], ARRAY_HEADERS)
    numpy.testing.assert_array_equal(
        numpy.load(io.BytesIO(response.content)), scale_tile(1500, 3), strict=True
    )
    assert "max_result_size=20000000" in api.read_result(api.submit("map", size=2500), 422).text


def test_arguments_arrive_unchanged(api):
    value = {"text": "007 é <b>", "numbers": [1, 1.0, -0.5, 2**70], "flag": False, "none": None}
    assert repr(api.read_result(api.submit("echo", value=value)).json()) == repr([value])
    response = api.call("submit_pipeline", "echo", 201)
    assert api.read_result(response.json()["id"]).json() == [None]


def test_idempotency_key_gives_one_run_through_two_servers(api, owner_file):
    headers, body = {"Idempotency-Key": uuid.uuid4().hex}, {"arguments": {"size": 1}}
    with start_server(owner_file) as url, concurrent.futures.ThreadPoolExecutor(8) as pool:

        def post_event(base_url):
            return api.http_client.post(
                f"{base_url}/v1/pipelines/map/runs",
                headers=headers | {"Authorization": f"Bearer {api.token}"},
                json=body,
            )

        responses = list(pool.map(post_event, [url, ""] * 4))
    run_id = api.call("submit_pipeline", "map", 200, headers, json=body).json()["id"]
    assert {item.json()["id"] for item in responses if item.is_success} == {run_id}
    assert [item.status_code for item in responses].count(201) <= 1
    response = api.call("submit_pipeline", "map", 409, headers, json={"arguments": {"size": 2}})
    assert response.json()["run_id"] == run_id


def test_unfinished_run_is_reported_and_cancelled(api, tmp_path):
    run_id = api.submit("gate", path=str(tmp_path / "never"))
    assert api.call("get_result", run_id, 202).json()["finished_at"] is None
    for _ in range(2):
        assert api.call("cancel_run", run_id, 200).json()["is_cancelled"]
    assert api.read_result(run_id, 409).json()["error"] == "RunFailedError"


def test_failed_run_reports_its_cause(api):
    run_id = api.submit("failure")
    assert "reject_tile: ValueError: no valid pixels" in api.read_result(run_id, 409).text
    failure = api.call("get_run", run_id, 200).json()["failure"]
    assert (failure["task_name"], failure["message"]) == ("reject_tile", "no valid pixels")


def test_result_of_the_token_owner_runs_no_code(api, owner_file, tmp_path):
    with caravel.connect(owner_file) as client:
        run = client.submit(create_pickle_with_code.bind(str(path := tmp_path / "created")))
        assert "never runs users' code" in api.read_result(run.id, 422).text
        assert not path.exists()
        run.result(60)
        assert path.exists()


@pytest.mark.parametrize("token", ["", "caravel_", "é", "wrong secret", "operator"])
def test_every_operation_refuses_a_wrong_token(api, cluster, token):
    credentials = issue_credentials(create_node_credentials(), "ada")
    if token == "wrong secret":
        token = encode_token(credentials)
    if token == "operator":
        token = load_cluster_config(cluster.cluster_file).credentials.secret.hex()
    for operation_id in api.operations:
        headers = {"Authorization": f"Bearer {token}".strip().encode()}
        response = api.call(operation_id, UNKNOWN_RUN_ID, 401, headers)
        assert response.headers["WWW-Authenticate"] == "Bearer"


def test_token_has_the_rights_of_its_user_until_the_revocation(api, cluster, issue_file):
    other = connect_user(api.http_client, issue_file("bob"))
    private_id, shared_id = api.submit("map", size=1), api.submit("echo", value=5)
    for operation_id in ("get_run", "get_result", "cancel_run"):
        other.call(operation_id, private_id, 403)
    other.call("submit_pipeline", "map", 403, json={"arguments": {"size": 1}})
    other.call("submit_pipeline", "echo", 422, json={"user": "ada"})
    assert other.read_result(shared_id).json() == [5]
    other.call("cancel_run", shared_id, 403)
    own_id = other.submit("echo", value=6)
    assert other.call("get_run", own_id, 200).json()["user"] == "bob"
    admin = connect_user(api.http_client, issue_file("root", "--admin"))
    assert admin.read_result(private_id, item=["size"]).json() == 1

    run_caravel("user", "revoke", "bob", "--cluster", cluster.cluster_file)
    for operation_id in other.operations:
        target = "echo" if operation_id == "submit_pipeline" else own_id
        assert "revoked" in other.call(operation_id, target, 401).text
    assert api.read_result(shared_id).json() == [5]


def test_bodies_that_the_document_forbids_are_refused(api):
    schema = api.document["components"]["schemas"]["Submission"]
    validator = api.build_validator(schema)
    values = [None, True, 1.5, 10**9, "x" * 1000, [], {}]
    bodies = [{name: value} for name in [*schema["properties"], "other"] for value in values]
    bodies = [body for body in [*bodies, *values] if not validator.is_valid(body)]
    assert len(bodies) > 30
    for body in bodies:
        api.call("submit_pipeline", "echo", 422, content=json.dumps(body))


@pytest.mark.parametrize(
    ("expected_code", "expected_text", "options"),
    [
        (400, "not valid JSON", {"content": b'{"arguments": '}),
        (400, "no NaN", {"content": b'{"arguments": {"size": NaN}}'}),
        (400, "repeats the name 'size'", {"content": b'{"arguments": {"size": 1, "size": 2}}'}),
        (400, "unknown query parameter", {"params": {"size": 1}}),
        (413, "max_body_size", {"content": b" " * (2**20 + 1)}),
        (415, "application/json", {"data": {"size": 1}}),
        (422, "size", {"json": {"arguments": {}}}),
        (422, "colour", {"json": {"arguments": {"size": 1, "colour": 2}}}),
        (422, "unknown field `size`", {"json": {"size": 1}}),
        (422, "idempotency_key", {"headers": {"Idempotency-Key": "k" * 257}}),
    ],
)
def test_bad_submission_gets_its_cause(api, expected_code, expected_text, options):
    # The server may refuse a body before it has arrived, and must then not close the connection.
    options = options | {"headers": {"Connection": "keep-alive"} | options.get("headers", {})}
    with httpx.Client(base_url=api.http_client.base_url, timeout=250, trust_env=False) as client:
        response = DocumentedClient(client, api.token).call(
            "submit_pipeline", "map", expected_code, **options
        )
    assert expected_text in response.json()["message"]


def test_unknown_names_are_not_found(api):
    assert api.call("submit_pipeline", "absent", 404).json()["error"] == "PipelineNotFoundError"
    for run_id in (UNKNOWN_RUN_ID, "f" * 28, "1234"):
        for operation_id in ("get_run", "get_result", "cancel_run"):
            api.call(operation_id, run_id, 404)
    api.call("get_run", UNKNOWN_RUN_ID, 400, params={"wait": "nan"})


def test_other_hosts_need_tls(api, cluster, tmp_path):
    arguments = ["serve", "--cluster", cluster.cluster_file, "--host", "0.0.0.0"]
    assert "needs --tls-certificate" in run_caravel(*arguments, exit_code=1).stderr
    arguments += ["--tls-certificate", __file__]
    assert "PEM format" in run_caravel(*arguments, exit_code=1).stderr
    error_text = run_caravel("token", "--cluster", cluster.cluster_file, exit_code=1).stderr
    assert "cluster secret" in error_text

    credentials = add_certificates(create_node_credentials(), tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=credentials.ca_certificate)
    with (
        start_server(
            cluster.cluster_file, "--tls-certificate", credentials.certificate_file
        ) as url,
        httpx.Client(verify=context, timeout=250, trust_env=False) as client,
    ):
        response = client.get(
            f"{url}/v1/runs/{api.submit('echo')}",
            headers={"Authorization": f"Bearer {api.token}"},
            extensions={"sni_hostname": NODE_SERVER_NAME},
        )
    assert (url[:6], response.json()["user"]) == ("https:", "ada")
