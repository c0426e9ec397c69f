"""An object with a finalizer is copied only if its class declares that to be safe."""

import functools
import gc
import io
import os
import shutil
import subprocess
import sys
import tempfile
import types
import wave
import weakref
import zipfile

import numpy as np
import pytest
import scipy.io
import xarray as xr
from matplotlib.animation import ArtistAnimation
from matplotlib.figure import Figure

import caravel
from tests.integration import test_deletion_guard as objects
from tests.integration.test_deletion_guard import check_workspace

run_graph = objects.run_graph
FACTORIES = [
    objects.Workspace,
    objects.CyclicWorkspace,
    objects.WorkspaceWithState,
    objects.AliasedWorkspace,
    objects.LoggingWorkspace,
    *objects.SLOTTED_FACTORIES,
]
WORKSPACES = {}


def expect_refusal():
    return pytest.raises(caravel.CaravelError, match="__caravel_copyable__ = True")


@pytest.mark.parametrize("factory", FACTORIES)
def test_argument_closure_or_global_is_refused(run_graph, tmp_path, monkeypatch, factory):
    workspace = factory(tmp_path)
    monkeypatch.setitem(WORKSPACES, "scratch", types.SimpleNamespace(workspace=workspace))
    for function, arguments in (
        (lambda items: items.clear(), [[workspace]]),
        (lambda: workspace.name, []),
        (lambda: WORKSPACES["scratch"].workspace.name, []),
    ):
        with expect_refusal():
            run_graph(caravel.task(function, retries=0).bind(*arguments))
    gc.collect()
    assert os.path.isdir(workspace.name)


def test_global_that_the_task_does_not_use_is_allowed(run_graph, tmp_path, monkeypatch):
    monkeypatch.setitem(WORKSPACES, "scratch", objects.Workspace(tmp_path))
    assert run_graph(caravel.task(lambda: list(WORKSPACES)).bind()) == ["scratch"]


@pytest.mark.parametrize("factory", FACTORIES)
def test_output_is_refused(run_graph, tmp_path, factory):
    with expect_refusal():
        run_graph(caravel.task(lambda: [factory(tmp_path)], retries=0).bind())


def test_task_calls_a_cached_function_with_such_a_result_again(run_graph, tmp_path):
    get_workspace = functools.cache(lambda: objects.Workspace(tmp_path))
    path = get_workspace().name
    assert run_graph(caravel.task(lambda: get_workspace().name).bind()) != path
    assert os.path.isdir(path)


def test_object_of_a_library_is_refused(run_graph):
    with expect_refusal():
        run_graph(caravel.task(repr).bind(np.lib.npyio.DataSource(None)))


def build_netcdf_data():
    return bytes(xr.Dataset({"x": ("row", np.arange(4.0))}).to_netcdf(engine="scipy"))


def open_archive(path):
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("rows", "abcd")
    return zipfile.Path(path)


def open_sound(path):
    with wave.open(str(path), "w") as sound:
        sound.setparams((1, 1, 8000, 0, "NONE", ""))
        sound.writeframes(b"abcd")
    return wave.open(str(path))


def run_process(_):
    (process := subprocess.Popen(["sh", "-c", "exit 4"])).wait()
    return process


def build_animation(_):
    figure = Figure()
    return ArtistAnimation(figure, [figure.subplots().plot([1])] * 4)


@pytest.mark.filterwarnings("ignore:Animation was deleted")
@pytest.mark.parametrize(
    ("create_value", "read_value"),
    [
        (
            lambda _: scipy.io.netcdf_file(io.BytesIO(build_netcdf_data())),
            lambda file: file.dimensions["row"],
        ),
        (open_archive, lambda archive: len((archive / "rows").read_text())),
        (open_sound, lambda sound: sound.getnframes()),
        (run_process, lambda process: process.returncode),
        (build_animation, lambda animation: len(list(animation.new_frame_seq()))),
    ],
)
def test_global_with_a_harmless_finalizer_of_a_library_is_sent(
    run_graph, tmp_path, monkeypatch, create_value, read_value
):
    monkeypatch.setitem(WORKSPACES, "value", create_value(tmp_path / "file"))
    assert run_graph(caravel.task(lambda: read_value(WORKSPACES["value"]), retries=0).bind()) == 4


def test_dataset_that_was_opened_from_bytes_can_be_an_output():
    node = caravel.task(lambda: xr.open_dataset(io.BytesIO(build_netcdf_data()))).bind()
    assert caravel.run_sequential(node).x.values.tolist() == [0, 1, 2, 3]


def test_netcdf_file_that_its_finalizer_would_write_is_refused(run_graph):
    with scipy.io.netcdf_file(io.BytesIO(), "w") as file, expect_refusal():
        run_graph(caravel.task(repr).bind(file))


def test_copy_of_a_named_temporary_file_does_not_delete_it(run_graph, tmp_path, monkeypatch):
    @caravel.task(retries=0)
    def close_file():
        (file := WORKSPACES.pop("file")).close()
        return file.name

    with tempfile.NamedTemporaryFile("r", dir=tmp_path) as file:
        monkeypatch.setitem(WORKSPACES, "file", file)
        assert run_graph(close_file.bind()) == file.name
        gc.collect()
        assert os.path.exists(file.name)
    assert not os.path.exists(file.name)


class CopyableSpool(objects.Spool):
    __caravel_copyable__ = True


class DeletingSpool(CopyableSpool):
    def __del__(self):
        self.path.unlink(missing_ok=True)


def test_finalizer_of_a_declared_class_runs_unrestricted(run_graph, tmp_path):
    @caravel.task(retries=0)
    def write_row(spool):
        spool.path.write_text("row")

    run_graph(write_row.bind(spool := CopyableSpool(tmp_path / "rows")))
    assert not spool.path.exists() and (tmp_path / "rows.archive").read_text() == "row"
    assert run_graph(caravel.task(lambda: spool).bind()).path == spool.path


def test_declaration_does_not_cover_the_finalizer_of_a_subclass(tmp_path):
    with expect_refusal():
        caravel.run_sequential(caravel.task(repr).bind(DeletingSpool(tmp_path / "rows")))


class Directory:
    def __init__(self, parent_directory, callback):
        self.name = tempfile.mkdtemp(dir=parent_directory)
        weakref.finalize(self, callback, self.name)


class CopyableDirectory(Directory):
    __caravel_copyable__ = True


def delete_through_variable(path):
    delete = shutil.rmtree if os.path.isdir(path) else os.remove
    delete(path)


@pytest.mark.parametrize(
    "factory",
    [
        lambda path: tempfile.TemporaryDirectory(dir=path),
        lambda path: Directory(path, shutil.rmtree),
        lambda path: Directory(path, functools.partial(shutil.rmtree, ignore_errors=True)),
    ],
)
def test_returned_object_with_a_standard_deletion_keeps_its_files(run_graph, tmp_path, factory):
    node = caravel.task(factory).bind(tmp_path)
    assert run_graph(check_workspace.bind(node, check_workspace.bind(node)))


@pytest.mark.parametrize("callback", [delete_through_variable, os.listdir])
def test_returned_object_with_another_callback_is_refused(run_graph, tmp_path, callback):
    with expect_refusal():
        run_graph(caravel.task(Directory, retries=0).bind(tmp_path, callback))


def test_callback_of_a_declared_class_runs(tmp_path):
    node = caravel.task(CopyableDirectory).bind(tmp_path, delete_through_variable)
    path = caravel.run_sequential(node).name
    gc.collect()
    assert not os.path.exists(path)


LIBRARY_SCRIPT = """
import fileinput, caravel
fileinput.FileInput.__caravel_copyable__ = True
create_reader = caravel.task(lambda: fileinput.FileInput(["rows"]))
print(caravel.connect().submit(create_reader.bind()).result(120)._files)
"""


def test_declaration_for_the_class_of_a_library_reaches_tasks(cluster, tmp_path):
    (script := tmp_path / "script.py").write_text(LIBRARY_SCRIPT)
    environment = os.environ | {"CARAVEL_CLUSTER": str(cluster.cluster_file)}
    output = subprocess.check_output([sys.executable, script], env=environment, text=True)
    assert output == "('rows',)\n"
