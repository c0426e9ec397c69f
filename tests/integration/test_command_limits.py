"""Commands on a stopped cluster, and with text that is not UTF-8."""

import os
import re

import pytest

import caravel
from caravel.cluster.provisioning import create_cluster, remove_cluster_directory
from caravel.transport.addresses import bind_socket, join_address
from tests.support import run_caravel

RUN_ID = "0" * 28
LATIN_1_NAME = os.fsdecode(b"caf\xe9")
PIPELINE_SOURCE = "import caravel\nbuild = lambda: caravel.task(lambda: 1 / 0, retries=0).bind()"


@pytest.mark.parametrize(
    ("arguments", "exit_code"),
    [
        (["submit", "pipeline.py:build", "--wait"], 1),
        (["retry", RUN_ID, "--wait"], 1),
        (["wait", RUN_ID], 3),
        (["result", RUN_ID], 3),
    ],
)
def test_timeout_applies_to_every_request_to_a_stopped_cluster(tmp_path, arguments, exit_code):
    (tmp_path / "pipeline.py").write_text(PIPELINE_SOURCE)
    with bind_socket("127.0.0.1:0") as reservation:
        shards = [[join_address(*reservation.getsockname())]]
        create_cluster(tmp_path / "cluster", shards, use_tls=False)
        options = "--timeout", "2", "--cluster", "cluster/cluster.toml"
        process = run_caravel(*arguments, *options, cwd=tmp_path, exit_code=exit_code)
    remove_cluster_directory(tmp_path / "cluster")
    assert float(re.search(r"timeout_s=([\d.]+)", process.stderr)[1]) <= 2


def test_cluster_directory_that_is_not_utf_8_is_refused(tmp_path):
    with pytest.raises(caravel.ConfigurationError, match="not valid UTF-8"):
        caravel.LocalCluster(directory=tmp_path / LATIN_1_NAME)
    process = run_caravel("up", "--detach", "--directory", tmp_path / LATIN_1_NAME, exit_code=1)
    assert process.stderr.startswith("ConfigurationError")
    assert not any(tmp_path.iterdir())


def test_client_works_in_a_directory_that_is_not_utf_8(cluster, tmp_path):
    (directory := tmp_path / LATIN_1_NAME).mkdir()
    (directory / "pipeline.py").write_text(PIPELINE_SOURCE)
    (directory / "copy.toml").write_bytes(cluster.cluster_file.read_bytes())
    arguments = "submit", "pipeline.py:build", "--wait", "--cluster", "copy.toml"
    process = run_caravel(*arguments, cwd=directory, exit_code=1)
    assert "ZeroDivisionError" in process.stderr.splitlines()[0]
    process = run_caravel(
        "trace",
        process.stdout.strip(),
        "-o",
        LATIN_1_NAME,
        "--json",
        "--cluster",
        "copy.toml",
        cwd=directory,
    )
    assert "caf\\udce9" in process.stdout
