"""Which credentials a submission stores."""

import json
import os
import subprocess
import sys

import pytest

import caravel
from caravel.client import secret_check
from caravel.configuration.cluster_file import load_cluster_config
from caravel.serialization.context.credentials import is_private_option
from caravel.serialization.modules.package_data import _read_package_data
from caravel.serialization.values import deserialize_value, serialize_value


@pytest.mark.parametrize("padding_size", [0, 2_000_000])
@pytest.mark.parametrize("form", ["text", "bytes", "configuration"])
@pytest.mark.parametrize("route", ["argument", "closure"])
def test_submission_with_the_clients_secret_is_refused(cluster, client, route, form, padding_size):
    config = load_cluster_config(cluster.cluster_file)
    forms = {"text": cluster.cluster_file.read_text(), "bytes": config.credentials.secret}
    value = [forms.get(form, config), bytes(padding_size)]
    node = caravel.task(len).bind(value) if route == "argument" else caravel.task(lambda: value[0])
    with pytest.raises(caravel.SerializationError, match="secret of this client's cluster file"):
        client.submit(node if route == "argument" else node.bind())


def test_secret_at_the_end_of_one_of_several_large_arguments_is_refused(cluster, client):
    secret = load_cluster_config(cluster.cluster_file).credentials.secret
    nodes = [caravel.task(len).bind(bytes(10_000_000) + suffix) for suffix in (b"", b"1", secret)]
    for _ in range(2):
        with pytest.raises(caravel.SerializationError, match="secret of this client's cluster"):
            client.submit(nodes)


def test_repeated_argument_is_not_searched_again(client, mocker):
    data = os.urandom(2_000_000)
    contains_bytes = mocker.spy(secret_check, "contains_bytes")
    for _ in range(2):
        assert client.submit(caravel.task(len).bind(data)).result(300) == len(data)
    search_count = sum(data in call.args[0] for call in contains_bytes.call_args_list)
    assert search_count == 2  # One for each form of the secret.


def test_variable_with_the_clients_secret_is_refused(cluster, client):
    variables = {"CLUSTER_TEXT": cluster.cluster_file.read_text()}
    with pytest.raises(caravel.SerializationError, match="secret of this client's cluster file"):
        client.submit(caravel.task(abs).bind(-1), environment_variables=variables)


def test_package_data_omits_cluster_files_and_their_keys(cluster, tmp_path):
    (tmp_path / "deploy").mkdir()
    text = (
        cluster.cluster_file.read_text() + '\n[object_storage]\ncredentials_file = "../s3.toml"\n'
    )
    (tmp_path / "deploy/ada.txt").write_text(text, encoding="utf-8-sig", newline="\r\n")
    (tmp_path / "s3.toml").write_text('secret_access_key = "example"')
    (tmp_path / "node.pem").write_text("-----BEGIN PRIVATE KEY-----")
    (tmp_path / "labels.toml").write_text('cluster_id = 3\nname = "secret garden"')
    (tmp_path / "labels.csv").write_text("cluster_id,secret\n1,2")
    assert _read_package_data(bytes(tmp_path)).files.keys() == {b"labels.toml", b"labels.csv"}


OPTIONS_SCRIPT = """
import json, sys, caravel, dask, fsspec

@caravel.task
def read_options():
    return [fsspec.config.conf, dask.config.get("catalog")]

fsspec.config.conf["ftp"] = {"password": "assigned by the program"}
with caravel.connect(sys.argv[1]) as client:
    run = client.submit(read_options.bind(), environment_variables=json.load(sys.stdin))
    print(json.dumps(run.result(120)))
"""


@pytest.mark.parametrize("is_passed", [False, True])
def test_library_options_have_a_shell_credential_only_if_it_is_passed(cluster, is_passed):
    credentials = {
        "FSSPEC_S3_SECRET": "first",
        "FSSPEC_HTTP": json.dumps({"headers": {"X-Api": "zweit\u00e4"}, "block_size": 5}),
        "DASK_CATALOG__API_TOKEN": "1234",
    }
    options = {"FSSPEC_S3_ENDPOINT_URL": "http://127.0.0.1:1", "DASK_CATALOG__BAND": "red"}
    output = subprocess.check_output(
        [sys.executable, "-c", OPTIONS_SCRIPT, cluster.cluster_file],
        input=json.dumps(credentials if is_passed else {}),
        env=os.environ | credentials | options,
        text=True,
    )
    file_system_options = {
        "s3": {"endpoint_url": "http://127.0.0.1:1"} | ({"secret": "first"} if is_passed else {}),
        "http": {"headers": {"X-Api": "zweit\u00e4"} if is_passed else {}, "block_size": 5},
        "ftp": {"password": "assigned by the program"},
    }
    catalog_options = {"band": "red"} | ({"api_token": 1234} if is_passed else {})
    assert json.loads(output) == [file_system_options, catalog_options]


FILE_SYSTEM_SCRIPT = """
import json, sys, caravel, fsspec
from caravel.graph.compiler import compile_outputs

GLOBAL = fsspec.filesystem("file", auto_mkdir=True)

@caravel.task
def read_options(*file_systems):
    return [item.storage_options for item in (GLOBAL, *file_systems)]

node = read_options.bind(fsspec.filesystem("file"), fsspec.filesystem("file", token="explicit"))
graph = compile_outputs(node)
data = b"".join([graph.plan.arguments, *(graph.plan.inline_blobs | graph.stored_blobs).values()])
assert b"explicit" in data and b"from-shell" not in data
copy = GLOBAL.from_json(json.dumps(json.loads(GLOBAL.to_json()) | {"asynchronous": True}))
assert b"from-shell" not in compile_outputs(read_options.bind(copy)).plan.arguments
passed = fsspec.filesystem("file", token="from-shell", auto_mkdir=False)
assert b"from-shell" in compile_outputs(read_options.bind(passed)).plan.arguments
with caravel.connect(sys.argv[1]) as client:
    run = client.submit(node, environment_variables=json.load(sys.stdin))
    print(json.dumps(run.result(120)))
"""


@pytest.mark.parametrize("is_passed", [False, True])
def test_file_system_has_a_shell_credential_only_if_it_is_passed(cluster, is_passed):
    credentials = {
        "FSSPEC_FILE_TOKEN": "from-shell",
        "FSSPEC_FILE": json.dumps({"client_kwargs": {"password": "from-shell", "region": "a"}}),
    }
    output = subprocess.check_output(
        [sys.executable, "-c", FILE_SYSTEM_SCRIPT, cluster.cluster_file],
        input=json.dumps(credentials if is_passed else {}),
        env=os.environ | credentials,
        text=True,
    )
    options = {"client_kwargs": {"region": "a"}}
    if is_passed:
        options = json.loads(credentials["FSSPEC_FILE"]) | {"token": "from-shell"}
    expected = [options | {"auto_mkdir": True}, options, options | {"token": "explicit"}]
    assert json.loads(output) == expected


SHELL_SECRET_PREAMBLE = """
import json, os, sys, caravel, fsspec
from caravel.graph.compiler import compile_outputs

def compute_without_secret(node):
    graph = compile_outputs(node)
    blobs = graph.plan.inline_blobs | graph.stored_blobs
    assert b"-".join([b"from", b"shell"]) not in b"".join([graph.plan.arguments, *blobs.values()])
    with caravel.connect(sys.argv[1]) as client:
        run = client.submit(node, environment_variables=json.load(sys.stdin))
        print(json.dumps(run.result(120)))
"""


def run_script(cluster, source, shell_variables, is_passed=False):
    output = subprocess.check_output(
        [sys.executable, "-c", SHELL_SECRET_PREAMBLE + source, cluster.cluster_file],
        input=json.dumps(shell_variables if is_passed else {}),
        env=os.environ | shell_variables,
        text=True,
    )
    return json.loads(output)


MERGED_OPTIONS_SCRIPT = """
configured = fsspec.config.conf["file"]["client_kwargs"]
changes = {"region": "b"}, {"password": "explicit"}
file_systems = [fsspec.filesystem("file", client_kwargs=configured | item) for item in changes]
read_options = caravel.task(lambda items: [x.storage_options["client_kwargs"] for x in items])
compute_without_secret(read_options.bind(file_systems))
"""


@pytest.mark.parametrize("is_passed", [False, True])
def test_merged_options_have_a_shell_credential_only_if_it_is_passed(cluster, is_passed):
    options = {"password": "from-shell", "region": "a"}
    variables = {"FSSPEC_FILE": json.dumps({"client_kwargs": options})}
    assert run_script(cluster, MERGED_OPTIONS_SCRIPT, variables, is_passed) == [
        (options if is_passed else {}) | {"region": "b"},
        options | {"password": "explicit"},
    ]


BYTES_ENVIRON_SCRIPT = """
from os import environb
get_variable = environb.get

@caravel.task
def read_variables(argument):
    return [get(b"CROP_NAME").decode() for get in (environb.get, get_variable, argument.get)]

compute_without_secret(read_variables.bind(environb))
"""


def test_reference_to_environb_sends_only_the_named_variables(cluster):
    variables = {"CROP_NAME": "maize", "DATABASE_PASSWORD": "from-shell"}
    assert run_script(cluster, BYTES_ENVIRON_SCRIPT, variables) == ["maize"] * 3


def test_returned_environb_has_no_variables(client):
    assert client.submit(caravel.task(lambda: os.environb).bind()).result(60) is os.environb


RASTERIO_SCRIPT = """
import rasterio
with rasterio.Env():
    assert "AWS_SESSION_TOKEN" in rasterio.env.getenv()
    read_token = caravel.task(lambda: rasterio.env.getenv().get("AWS_SESSION_TOKEN"))
    compute_without_secret(read_token.bind())
"""


def test_rasterio_does_not_send_the_legacy_token_variable(cluster):
    pytest.importorskip("rasterio"), pytest.importorskip("boto3")
    variables = dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "dummy")
    variables |= {"AWS_SECURITY_TOKEN": "from-shell", "AWS_EC2_METADATA_DISABLED": "true"}
    assert run_script(cluster, RASTERIO_SCRIPT, variables) is None


def test_session_token_that_is_sent_may_equal_the_legacy_variable(monkeypatch):
    monkeypatch.setenv("AWS_SECURITY_TOKEN", "a")
    monkeypatch.setenv("AWS_SESSION_TOKEN", "a")
    assert not is_private_option("rasterio.env.AWS_SESSION_TOKEN", "a", {b"AWS_SECURITY_TOKEN"})


def test_output_has_no_credential_of_the_workers_shell(monkeypatch):
    fsspec = pytest.importorskip("fsspec")
    monkeypatch.setenv("FSSPEC_FILE_TOKEN", "from-shell")
    monkeypatch.setitem(fsspec.config.conf, "file", {"token": "from-shell"})
    file_system = fsspec.filesystem("file", skip_instance_cache=True)
    data = b"".join(serialize_value(file_system))
    assert b"from-shell" not in data
    monkeypatch.setitem(fsspec.config.conf, "file", {"token": "of-reader"})
    assert deserialize_value(data).storage_options["token"] == "of-reader"
