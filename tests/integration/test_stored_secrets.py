"""Which credentials a submission stores."""

import json
import os
import subprocess
import sys

import pytest

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.serialization.modules.package_data import _read_package_data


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
