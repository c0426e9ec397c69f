"""No reader of a run executes code of another user, unless it trusts that user."""

import asyncio
import dataclasses
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import caravel
from caravel.client import trust
from caravel.client.async_client import AsyncClient
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import RunResult, WatchRun

PASSWORD = "example-password"
REFUSAL = "user='ada' is not plain data.*CARAVEL_TRUSTED_USERS"


class Marker:
    """Its load creates a file."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return Path.touch, (self.path,)


@dataclasses.dataclass(frozen=True)
class Statistics:
    tile_count: int


@caravel.task
def build_marker(path, padding_size=0):
    return [bytes(padding_size), Marker(path)]


@caravel.task(retries=0)
def raise_error(path=None):
    raise KeyError("a", *([Marker(path)] if path else []))


@caravel.task
def build_data(size):
    return np.arange(size), Statistics(size)


@caravel.task
def add_values(data):
    return int(data[0].sum()) + data[1].tile_count


@caravel.task
def build_function(kind, padding_size):
    @dataclasses.dataclass
    class Session:
        def get_password(self):
            return PASSWORD

    functions = {"method": Session(), "lambda": lambda: PASSWORD, "no globals": lambda: np.pi}
    return bytes(padding_size), functions[kind]


@pytest.fixture
def ada(cluster):
    with cluster.connect(user="ada") as client:
        yield client


@pytest.fixture(params=[None, "bob"])
def reader(cluster, request):
    with cluster.connect(user=request.param) as client:
        yield client


def submit_and_wait(client, outputs, marker_path):
    (run := client.submit(outputs, shared=True)).wait(60)
    marker_path.unlink(missing_ok=True)
    return run.id


@pytest.mark.parametrize("padding_size", [0, 300_000])
def test_no_reader_loads_code_of_another_user(ada, reader, tmp_path, monkeypatch, padding_size):
    node = build_marker.bind(path := tmp_path / "marker", padding_size)
    run = reader.get_run(submit_and_wait(ada, node, path))
    count_items = caravel.task(len)
    for read_value in (
        run.result,
        run.get_partial_result,
        lambda: list(run.iter_completed()),
        lambda: reader.submit(run.get_output()),
        lambda: reader.submit(count_items.bind(run.get_output())),
        lambda: caravel.run_sequential(count_items.bind(run.get_output())),
        lambda: reader.submit(node, reuse=run),
    ):
        with pytest.raises(caravel.SerializationError, match=REFUSAL):
            read_value()
        assert not path.exists()
    monkeypatch.setenv("CARAVEL_TRUSTED_USERS", "carol, ada")
    assert reader.submit(count_items.bind(run.get_output())).result(60) == 2
    path.unlink()
    assert run.result() == [bytes(padding_size), None]
    assert path.exists()


def test_data_of_another_user_loads(ada, reader, tmp_path):
    outputs = {Statistics(0): build_data.bind(3), "large": build_data.bind(100_000)}
    run = reader.get_run(submit_and_wait(ada, outputs, tmp_path / "marker"))
    array, statistics = run.result()[Statistics(0)]
    assert (array.tolist(), statistics) == ([0, 1, 2], Statistics(3))
    assert {path for path, _ in run.iter_completed()} == {(Statistics(0),), ("large",)}
    total = sum(range(100_001))
    assert reader.submit(add_values.bind(run.get_output("large"))).result(60) == total
    reusing_run = reader.submit(add_values.bind(outputs["large"]), reuse=run)
    assert (reusing_run.result(60), reusing_run.get_info().reused_count) == (total, 1)


def test_file_handle_of_a_loaded_dataset_reaches_no_task(ada, client, tmp_path):
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("netCDF4")
    xr.Dataset({"a": ("x", [1, 2])}).to_netcdf(path := tmp_path / "a.nc")
    node = caravel.task(lambda path: xr.open_dataset(path).load()).bind(path)
    run = client.get_run(submit_and_wait(ada, node, tmp_path / "marker"))
    assert run.result()["a"].values.tolist() == [1, 2]
    count_items = caravel.task(len)
    for read_value in (
        lambda: client.submit(count_items.bind(run.get_output())),
        lambda: caravel.run_sequential(count_items.bind(run.get_output())),
    ):
        with pytest.raises(caravel.SerializationError, match=REFUSAL):
            read_value()
    assert client.submit(count_items.bind(run.result())).result(60) == 1


def test_result_shape_runs_no_code(ada, reader, tmp_path):
    path = tmp_path / "marker"
    run = reader.get_run(submit_and_wait(ada, {Marker(path): build_data.bind(1)}, path))
    for read_value in (run.result, run.get_output, lambda: list(run.iter_completed())):
        with pytest.raises(caravel.SerializationError, match=REFUSAL):
            read_value()
        assert not path.exists()


def test_class_definitions_of_another_user_are_not_loaded(cluster, client, tmp_path):
    path = tmp_path / "marker"

    class Report:
        marker = Marker(path)

    with cluster.connect(user="ada") as ada:
        run_id = submit_and_wait(ada, caravel.task(lambda: Report()).bind(), path)
    command = [sys.executable, "-m", "caravel", "result", run_id, "--cluster", cluster.cluster_file]
    process = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert process.returncode and "CARAVEL_TRUSTED_USERS" in process.stderr
    assert not path.exists()


@pytest.mark.parametrize("padding_size", [0, 300_000])
@pytest.mark.parametrize("kind", ["method", "lambda"])
def test_globals_in_an_output_are_not_shared(cluster, ada, client, monkeypatch, kind, padding_size):
    monkeypatch.setenv("CARAVEL_TRUSTED_USERS", "ada")
    node = build_function.bind(kind, padding_size)
    outputs = [node, caravel.task(tuple).bind(node), build_function.bind("no globals", 0)]
    (run := ada.submit(outputs, shared=True)).wait(60)
    for value in (run.result()[0][1], client.get_run(run.id).result()[1][1]):
        assert getattr(value, "get_password", value)() == PASSWORD
    with cluster.connect(user="bob") as bob:
        shared_run = bob.get_run(run.id)
        for read_value in (
            shared_run.result,
            lambda: list(shared_run.iter_completed()),
            lambda: shared_run.get_output(0),
            lambda: shared_run.get_output(1),
        ):
            with pytest.raises(caravel.PermissionDeniedError, match="with the globals"):
                read_value()
        assert bob.submit(shared_run.get_output(2)).result(60)[1]() == np.pi
        reusing_run = bob.submit(outputs, reuse=shared_run)
        assert (reusing_run.wait(60), reusing_run.get_info().reused_count) == ("completed", 1)
        request = WatchRun(run.id, 0.0, True)
        result = bob._run_coroutine(bob._async_client.router.call(0, request, RunResult, 30))
        assert not result.read_tokens and PASSWORD not in repr(result)


def test_admin_gets_only_a_plain_cause(ada, client, tmp_path):
    path = tmp_path / "marker"
    with pytest.raises(caravel.RunFailedError) as plain:
        client.get_run(submit_and_wait(ada, raise_error.bind(), path)).result()
    assert repr(plain.value.__cause__) == "KeyError('a')"
    run = client.get_run(submit_and_wait(ada, raise_error.bind(path), path))
    for read_value in (run.result, run.get_output):
        with pytest.raises(caravel.RunFailedError, match=REFUSAL) as refused:
            read_value()
        assert refused.value.__cause__ is None
        assert not path.exists()


def test_run_that_an_admin_submits_for_a_user_has_the_admins_code(cluster, tmp_path):
    async def read_results():
        async with AsyncClient(load_cluster_config(cluster.cluster_file)) as admin:
            run = await admin.submit(build_marker.bind(tmp_path / "marker"), user="ada")
            assert await run.result(60) == [b"", None]
            trust.delegated_run_ids.remove(run.id)  # As in another process.
            with pytest.raises(caravel.SerializationError, match=REFUSAL):
                await run.result(60)

    asyncio.run(read_results())
